# Read leases: nine nodes answer for a thousand

**The problem.** Every read by name, listing and 404 collected the marks of all 1,000 holders of the first volume (rule 6), and so did each upload, and an S3 put twice. Rounds were kept 100 ms apart, so one connection got ten answers a second. A lone upload made 2,228 calls, of which 1,000 carried the file.

## The floor

- An edit must reach over f shards before it is answered, or the ledger and those shards could be lost together. So the round of 227 `StoreMark`s stays.
- With no clock, a read must hear over f shards. Otherwise cut those off with a stale ledger and a gateway: the rest go on confirming, and the small side can't tell.

So a read of a few calls needs a clock, and the choice is whose. Its floor is then one trip to some nodes and one to the ledger.

| option | why not |
| --- | --- |
| a lease for each copy of the ledger | A snapshot with memory copies the lease too |
| a lease for each gateway | One clock decides. A dead gateway stalls every write |
| one quorum of 551 for both reads and writes, with no clock | Plainer, but a read still asks 550 nodes, and a write syncs on 620 |
| **a lease for six of nine nodes** | This is Paxos Quorum Leases (Moraru, Andersen and Kaminsky, 2014). Chosen |

## The design

It replaces only the inside of `collect_marks`. Every check of rule 6 stays, and begins after its request came.

1. **A renewal** takes a nonce from each member, and then collects the marks from all the nodes as before. Each node *promises* to name the group to writers for 4 s. The members get the result, as a lease that ends 3 s after their nonce.
2. **A read** takes the marks of six members with a lease for its view's group and epoch. Failing that it asks all the nodes, and that round is the renewal. A lease in use is renewed with 1.2 s left, and an idle cluster has none.
3. **A write** stores its mark on 2f + 1 shards. Then it tells six members of each group that those nodes name. If it can't within 250 ms, it also asks the nodes to answer once those promises have ended.

Within f, a renewal and a store share a sound node. If that had the mark first, the renewal carries it. If it promised first, the writer learns of the group, even another ledger's. So any six leases show every confirmed mark.

**One rule serves every case:** a node notes its high-water mark with each promise, and a later mark is *clear* on that node once the earlier promises have ended, or their groups have been told.

| who relies on a node's mark | how it waits |
| --- | --- |
| a writer | as above. A gateway of version 12 knows no groups, so the node holds its answer |
| the same, after the node has restarted | The disk has one flag, "has ever promised". For 4 s such a node clears nothing |
| the dismissal of an old committee | Heartbeats name the oldest promise. A node that has the switch but isn't clear also holds off the timed dismissal |
| catching up | `Fence` answers with the time left, and the ledger serves only after that |
| a scan | It restarts every node |
| deletion | It needn't. A store's answers show the commit that each node has vouched for |

## What changed from the first draft

- **A thousand nodes have a thousand marks,** since each stores one at its own time. Nine copies of those for each read would have cost more than the calls saved. So the renewer has the ledger check them, and grants only the highest.
- **Only promises from before the mark count.** Otherwise a gateway that can't reach four members would wait for ever, while others renew.
- **The timed dismissal doesn't just wait 4 s more.** That would trust the ledger's clock. It waits for each node's own word, and goes by the clock only for a node that has failed.
- **A node that can't promise still shows its marks.** A full disk would otherwise have failed the read that was renewing.
- **A member keeps marks by lease,** so they go when it ends, and nothing need be pruned.
- **A fleet on one machine has a group.** Leases and promises then go by one clock, so no rate of it can hurt. Only fleets on two to eight machines go without.

## The assumption

A stale answer takes a second copy of the ledger, and also six members whose clocks lose over 1 s in 4 against the nodes', or three that are put back with their memory. Leases go by `CLOCK_BOOTTIME`, which runs through a suspend. A paused process only lets its lease run out. Machines are told apart by their addresses, so virtual machines on a few hosts need `read-leases never`.

## The model

    cargo test -p protocol --test model read_leases -- --nocapture

It has six nodes with f = 1, groups of four with a quorum of three, and the real `Fleet`'s quorums and dismissal. Eleven searches hold, with up to 3 million states, in 30 CPU s: a read across faults, a renewal, a scan, catching up and either copy's switch; two writers, with one group or two; and a deletion. Two groups are searched only from leases that already run.

Both breaches of the assumption give a stale answer, and so does each of these:

| lapse | planted in the simulator as |
| --- | --- |
| a gateway tells no group | `lease-old-gateway` |
| a restarted node counts at once | `lease-restart` |
| a lease counts from its grant | `lease-from-grant` |
| the old committee is dismissed at once | `lease-dismissal` |
| a writer collects marks before it has waited | `lease-early-hearing` |
| a writer tells the group while it is still storing | `lease-early-telling` |
| the old committee goes after dead-after, whatever it has promised | |
| catching up doesn't wait | |
| a store's answer hides what the node has vouched for | |

Two in three of the simulator's drawn scenarios run with `read-leases always`, and a frozen machine's clock stops. `--read-leases` aims faults at a group, and looks into the members after each upload.

Each planted lapse is found within two seeds. The first attempt at late grants froze the members at a random moment, and missed its lapse in 24 tries, so it now holds the renewal at the ledger's check.

## On real processes

[An independent test](../tests/regression/rebuild/two-ledgers-under-a-read-lease.py) runs two copies of the ledger, each with a coordinator and a gateway that reads and writes all the time.
In each round a standby is promoted while the old primary runs on, three times in ten without its last commits. One or two faults go with that: four members pause, three restart, all other nodes restart, either gateway or the old coordinator pauses,
either gateway is cut off from some members or from all other nodes, or a change begins. No read, listing or 404 may lack a write that was confirmed or shown before it began.

| program | nodes | rounds | reads answered | writes confirmed | wrong answers |
| --- | --- | --- | --- | --- | --- |
| 737c6c34 | 20, with `always` | 42 | 29,788 | 4,478 | 0 |
| 737c6c34 | 64, with `auto` | 8 | 3,116 | 373 | 0 |
| about 7f632c4f | 20 | 12 | 8,232 | 1,103 | 0 |
| cc34f8d3, with writers that tell no group | 20 | 10 | 6,517 | 1,072 | **47, in two rounds** |

So a round finds that lapse about one time in five. In 17 of the 62 the new side confirmed a write within 3 s of the old side's last answer by name. These were debug builds, at a load of 300 to 650, and the last 54 rounds had priority over it.
Another 58 rounds of earlier drafts had no wrong answer either, 12 of them on SQLite. But those drafts missed the planted lapse in 26 rounds on PostgreSQL, and found it once in nine on SQLite.
A new ledger's first commit reaches the lease by the next renewal, with no write at all, so the window is short. And an old primary that had itself just been promoted often fenced its successor first.

The [promise check](promise-checks.md#cc34f8d3) also ran 137 scenarios with `read-leases always`, which takes nine nodes. Those pause, kill and cut off gateways, coordinators and nodes, and no name's history was out of order.
Not tried: wrong or stopped clocks, a machine that is put back with its memory, and members on separate machines.

## Measured

Calls for one request on 1,000 nodes and PostgreSQL, counted on a tenth of the nodes. It is one run of a debug build, on a machine at a load of 240, so its times say little.

| | before | now, without renewals | with one for twelve requests, as at 150 ms apart |
| --- | --- | --- | --- |
| a put | 2,228 | 1,256 | 1,341 |
| an S3 put | 3,452 | 1,498 | 1,583 |
| a HEAD | 1,001 | 11 | 96 |

The last column is measured for the HEAD, and computed for the puts: that machine made only two a second, which took 1,595 and 1,990 calls each. A renewal takes 1,019 calls, once in 1.8 s. HEADs on one connection had a median of 5.8 ms there, where the pause between rounds alone had been 100 ms. The lease gains all of this but one call of the S3 put.

## What it costs

- If four members fail together, the next write waits up to 4 s, once. With f random failures the chance is 0.8%, and with 2f it is 8%. Members are spread over the failure domains.
- A gateway that can't reach four members waits so for each round of writes.
- While a lease is in use, a change takes at least 5 s, and a catch-up 4 s. After all nodes have restarted, the first write waits 4 s.
- A lease in use costs 555 calls a second for the whole cluster. Before, each gateway that served reads made 1,000 to 10,000.

## What is left

A scan forgets an old committee without waiting for its promises. That matters only if the switch, the scan and a write all fit in one lease, and no node of the new committee has ever promised.

Listings still take one transaction, to find their bucket. The [statement for names](reads-by-name.md) could give them that and a commit to read since.

Latency and HEADs a second have yet to be timed on a quiet machine. With 32 clients, a debug build spent 1.5 ms of processor time on a HEAD, half of it in the gateway.
