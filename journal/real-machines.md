# Real machines

One machine can't show a power cut, a silent peer or a real network. The figures are in
[benchmarks-machines.md](benchmarks-machines.md); this is what broke, and what we learnt.

## One command for every machine

`scripts/fleet` reads a list of hosts and runs this machine's line of it. It reaches no other machine, so
it works under whatever already runs commands on a fleet.

The VMs had PostgreSQL but no Patroni. With `ANY 1` of two standbys, whoever promotes must first find which
is ahead, and then repoint the other. A **chain** needs neither: each server copies the one before it and waits
for the one after it. The second always has every commit, the third already follows it, and promoting the
second takes away the old primary's only standby, which fences it. The price is that losing the second
stops commits until it is back.

## 25 machines

Nothing was lost and every bar of the change was kept, at the first try. What we saw:

- **The time left was wrong.** With one machine leaving to 24, a 105 s change said "about 5s left" from its
  eighth second on. It went by the receivers, and the one giver was the limit. `10758a9` goes by the busiest node.
- **A silent primary costs 5 s, however soon its standby is promoted.** Ours was promoted after 2.5 s, and the
  coordinators went on waiting for their old connections until their own time limit. Uploads waited, and none failed.
  [They now look for a successor meanwhile.](ledger-distance.md#noticing-a-new-primary)
- **After a power cut a client can wait for ever** on a gateway that has forgotten it: it has sent everything, so
  nothing draws a reset. Four requests were freed only after 15 s, which is our load's TCP keepalive. Editors' clients need one too.
- **30 ms between sites tripled the median upload**, to about 0.9 s, and one lookup took 3 s. The standby was
  on the far side. Our guess is the ledger's one lock, held across several round trips by the far
  coordinator; [measured later](ledger-distance.md), on one machine, that cost even more, and was cured.
- **Wrong guess:** that a gateway's encoding would give first. At 353 MB/s it used 1.2 of 8 cores.

## 100 machines

Nothing broke. After the cut, the bytes left stood still for about 20 s, half of it `dead-after`; we didn't find
out where the rest went.

## 2,000 nodes on 13 machines: a collapse

While no more than 16 VMs could be had, we put 167 nodes on each, and replaced one machine. Its successor's 167 nodes all had
to rebuild, each from some 1,800 helpers. Its CPU went to 98% and stayed there, with 299,000 connections open and 126,000
more orphaned, all through one tunnel. The log had 10,449 passes that started over for "no sign of life for 3s". In 210 s those
nodes received 576 MB for rebuilding and 622 MB of control traffic, which includes handshakes, and wrote 0.06 MB. Up to 23 of
them at a time counted as dead. Editors were served throughout. Just inside its bound the change gave up on them, as it may
within f, and finished.

Our reading is that it feeds itself. The repair rate bounds a node's bytes, but nothing bounds a *machine's* packets. A link that is
silent for 3 s is dropped and dialled again within a second, a handshake costs more packets than the call that it replaces, and a
slow handshake gives up its slot after 250 ms. So congestion raises the rate of dialling, where it should lower it. It has since
been [reproduced and mended](congestion.md) on one machine, and [run again](#the-crowded-machine-again) here.

With the same 2,000 nodes, 30 cut, and 14 new nodes on each machine, every bar was kept. So on these VMs the edge lies between 14 and
167 new nodes a machine. The target has two, though on one core and not eight.

**Wrong bar:** `scripts/fleet-trial` called that change "within its bound", which it was. It now also asks that no slice be left unready.

## The crowded machine again

With the cure for congestion the same run heals, but too slowly, and still misses its bars. The machine's CPU again stayed over 90%,
with its tunnel at a whole core. It had up to 356,000 connections, but 27,000 orphans where it had had 126,000, at the worst of six looks. Passes started
over 2,754 times in all, and we saw none of its nodes counted dead. For over 100 s after the cut the bytes left stood still.
The change gave up with 165 MB of 1,620 rebuilt, and the rest came in under 210 s more, once the uploads had stopped and only reads went on.

A pace stops the dialling from feeding itself. It doesn't make it less: 167 nodes each still need a connection to 1,800 helpers, and
the change's bound, which counts only bytes, allows nothing for that. Links shared by a machine's nodes would. Not built.

## 2,000 nodes, rebuilt on one-core machines

Two rebuilders on one core, as in the target, had room to spare. Two things were new:

- **Requests broke the bar on traffic.** For 714 MB rebuilt, rebuilders received 779 MB and helpers 167 MB: 1.325, against 1.25, with
  31 MB a node. We had taken 25 MB to be enough to drown the framing, from runs on 400 nodes. But 2,000 nodes make a slice of 2 MB,
  so a batch can't reach the 6 MB that would pay for calling 1,000 helpers. With 7 MB a node it was 2.16, so the excess falls as nodes fill, and
  should vanish at a real node's size. We haven't measured that, or which of a request's fields weigh most. Not fixed, and the bar stands.
- **A healthy rebuild looked stuck.** The bytes left stood at 721 MB for over 60 s, and fell to nothing in the next 30. Our reading is that
  each slice was one batch for each axis, and that helpers scan for all of them side by side, so all ended together after about T.

Both have [since been worked on](rebuild-order.md), on one machine.

## 2,000 nodes, with whole machines replaced

Twice three machines with 8% of the nodes left, one was cut, and every bar was kept. Traffic for each byte rebuilt, at the same 31 MB a node, fell from 1.325 to
1.163. What we saw besides, none of it fixed:

- **Lookups wait after a switch.** For three or four seconds, lookups and small reads took up to 2.8 s in one run and 1.9 s in the other, on every
  gateway in the first. There the coordinators sent 81 MB in those ten seconds, where they usually send 7. The two-core VM that held both a coordinator and the
  ledger's primary was 75 and 84% busy over five seconds of the two runs, and the other two under 45%. Our reading is that lookups queue while 2,162 nodes fetch the new view, so
  a large fleet's primary should have a machine of its own. We haven't tried that.
- **A gateway whose network is full does less than it could.** At 500 uploads a minute the slowest VM's tunnel reached a whole core, and it took 38 MB/s, where it had
  taken 132 without reads. It refused 2,727 uploads and 41 reads in all, and by the end its kernel was short of memory for sockets. Over its life it sent
  3.3 bytes for each that it took, and the other three sent 2.4. So it sends slivers again, or for uploads that it then gives up; we didn't find out which.
  [Admission](overload.md) was tuned where processors are the limit, and never on a full network.
- **Our mistake:** 151 nodes on a machine. The 101st wants the first one's metrics port, so only 100 started on each, as their logs said.
  `scripts/fleet-trial` went on with those that were up, as it is meant to.

## Lookups queued behind healing

The wait after a switch came back far worse, on a slower VM: reads of 10 s, and an upload of 13.5. So we tried our old reading of it, and took the coordinator off the
primary's VM. Uploads were then fine, but reads still waited 6.6 s, with no VM of the ledger over 80% busy. **The guess was wrong:** it wasn't the view, or only the processor.

At a switch each of 162 new holders has the ledger describe its stripes in each of its volumes, some 2,600 reads at once. They shared a coordinator's eight connections with
editors' lookups, first come first served, and the 3 s limit counted the queue. A read that timed out in mid-query closed its connection, so PostgreSQL was also starting new backends.

Healing now queues apart for three of the eight, and that wait isn't in the 3 s (c91b5e0). In [one run](benchmarks-machines.md#a-stall-after-the-switch-on-2000-nodes) the p99 of ranges in the change was
134 ms, where four runs before had 1,108 to 9,389, and the change took as long as ever. A pool of its own would have done the same with more connections; we didn't build it. `fsck`'s reads have since joined that queue, and
`a_lookup_passes_bulk_reads_that_are_stuck` fails if either kind leaves it.

## 250 machines

[Two runs](benchmarks-machines.md#2000-nodes-on-machines-of-one-core) put the 2,000 nodes on one-core VMs, 17 and then 9 to a core. The target has two.

- **The change didn't slow uploads** in either, and no upload failed.
- **Traffic for each byte rebuilt missed its bar:** 1.825 at 17 nodes a core, and 1.293 at 9. Crowding alone doesn't explain it, since VMs of four cores gave 1.15 at 22 nodes a core.
  In the first run survivors read half as much again, which suggests calls that timed out and were
  made anew. We didn't trace that, and the bar stands.
- **Our mistake:** we filled the first fleet faster than it could take, and began the calm by the clock. Its five stalls are those of an overload.

## Slow disks

With disks at 23 MiB/s, half taken by uploads, the change made uploads no slower. The new machine's disk was at its limit from start to end, and it rebuilt at about 12 MB/s
where the repair rate allowed 17. That doesn't prove that healing yields to uploads, since an upload needn't wait for one machine of 18.

The bar on stalls was missed before the change began. A 61 MB blob is 8 MB for each machine, a third of a second of its disk, and the calm median
was seven times that of fast disks. Our reading is that bursts of large uploads queue there, but we didn't trace one. Not fixed, and the bar stands.
