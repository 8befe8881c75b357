# Repair on the grid

**Survivors do the work.** A holder asks one node for a sum, or asks a stripe's own decoder, who decodes once for everybody.

**The problem.** A lost sliver of [the grid](grid.md) takes four others, and from about 5% lost at once more and more stripes need a decode. If each
holder fetched for itself it would receive four times what it stores, and in a storm a hundred holders would each fetch the same stripe.
Under Red Stuff [a gatherer lost](gatherer.md), since symbols are no larger than what they rebuild. Here the inputs are 4 to 800 times larger.

## What would have failed at 40 PB

Before building the first design we attacked it with arithmetic. None of these figures was measured, and no small test would have shown most of them.
The fleet is 4,000 disks with 8 ms seeks, 16 slices of 1 TB on each, slivers of 37.5 KB and a rate of 50 MB/s. So T is 3.7 days, and the bound 5.6.

| the first design | what it comes to | what was built |
| --- | --- | --- |
| A decoder for each stripe, and helpers that read whole extents | An extent's slivers are asked for by 32 different nodes. A seek for each is 36 days. A decoder for each extent would hold 960 MB | Holders ask in order, an extent's 800 sources stay the same, and the store reads the extent ahead |
| The decoder waits for nobody | A holder with one lost slice sets the pace. Those with 16 fall 12 to 25% behind, all together, and need a second decode | A window for each *slice*. The decoder answers when nine tenths have stored their slivers |
| Pay the rate before asking, with 12 MiB in flight | What was pushed meanwhile is paid for twice. A decode that takes 1 to 2 s gives 6 to 12 MB/s | Pay once, before storing, with 2 s of the rate in flight |
| Ask all 1,000 nodes what they have | 533 calls a second for 62 of real work, and 1,000 handshakes for one missed write | Ask about the shards that are moving or in doubt. Ask everyone after a failure |
| Each holder looks only at its own column | With 7.5% lost, the sums beside the decodes read 13.2 bytes for each, where 10.3 will do | One plan for all of a stripe's losses |
| A decoder fetches slivers | 11.3 bytes received for each, where 9.0 will do | It fetches primaries, and each helper verifies its own sliver first |
| Leavers help with everything | If the whole fleet is replaced and f shards crash, a leaver reads 1.9 T | Such a stripe waits for the leavers' successors |
| Any loss can call for a decode | With 7% down and not yet replaced, every missed write decodes 23 MB | Only slivers that a holder is waiting for count |

## What the simulator found

`scripts/simulate 1 --storm NAME` makes one change with T = 60 s, and prints its bytes and its time.

**Leavers were overloaded by sums too.** Our estimate was at most 1.3 T. But with 6% lost and then two helpers dead, one leaver took 1.55 T to be copied,
and the change 100.7 s of the 100 allowed. Dead helpers make sums longer without making a decode any more likely. Now a stripe whose sums have over
n/4 terms waits, if a leaver has any of them, and that run took 70.1 s. The whole stripe has to wait: once the other holders had gone on, the rest would
look cheap, and would cost the leaver just the same. We thought of capping the part of a leaver's rate that goes to help. That is one more throttle, and in a
short change it makes the rebuild late instead.

**When every node was new, new holders decoded,** and received 1.54 times what they stored. A leaver is now asked before a new holder is.

**A decoder's coordinator had not heard of the switch.** Its roster didn't name the new holders, so the first caller went on to the next decoder, and
30 ms later the others were served by the first. Two stripes of 121 were decoded twice. A decoder now waits up to 2 s for a roster of its caller's epoch.

| switched off, in a storm on 50 nodes | without | with |
| --- | --- | --- |
| Callers share a decode that is under way | 350 decodes, 155 s | 131 decodes, 63 s |
| The window | 95 s | 63 s |
| Sparing leavers, when all leave | 93 s | 67 s |
| The decoder's wait for nine tenths | 54 s, no second decode | the same |

The last guards against a holder that is 128 MB behind, and no storm is that large. It has [a test of its own](bugs/untested-fixes.md).

## Measured

Real processes, with a release build of 117f0e4 and editors' load, one run each. Other work kept the load average between 80 and 140, so trust the bytes
more than the times.

| nodes; crashed | received; read, for each byte rebuilt | ready after, s | dead-after + 1.5 T + 5 s |
| --- | --- | --- | --- |
| 20; 1, on tmpfs | 4.02; 4.00 | 11.4 | 23.5 |
| 400; 30, on tmpfs | 8.91; 10.03 | 19.8 | 25.7 |
| 20; 2, on emulated hard disks, with n = 20 | 4.78; 5.01 | 19.0 | 26.4 |

**Sums ran ahead of the rate.** With the whole window of 2 s, a holder was once 480 KB ahead, where the test of the rate allows 450. Only decodes need
that long, so a sum now waits until at most a quarter of a second's worth is in flight.

**Fewer decoders.** In the first storm on 400 nodes each decoded about one stripe, and had to connect to 330 others for it. So now only as many nodes decode as the
repair rate can keep busy, at 50 MB/s each: all of them in the archive, and 16 of these 400. That storm then took 19.8 s where it had taken 25.1, and
nodes 298 CPU seconds where they had taken 359. A decoder's memory rose from 180 to 343 MB.

On 2,000 nodes with 30 crashes the simulator gave 5.21 received and 5.09 read, and 77 s of the 100 allowed. Real processes overloaded the
shared machine before their change began, and on an idle one gave 5.18 and 5.11 at 773f80b. We have not tried 167 nodes that rebuild on one machine.

**Hard disks.** On 20 emulated disks, with two leavers crashing and a bound of 29 s, the first run took 93 s. Helpers read a sliver at a time, and a holder stored
each sum by itself, for three seeks. Now a copy or a sum is one read of each slice, and sums are stored 3 MB at a time. Gateways began to ask for read-ahead at about
the same time, so we can't say what each gave. The new disks now fill at 43 MB/s, short of the 50 that we want. They are 78% busy, with 50 flushes a second, so
larger writes are the next thing to try. With a load average over 200 the same run took 28.1 s.

## Limits

- **Sums cost a helper a seek for each extent.** With the pieces of 130 KB that an upload through eight gateways leaves, that takes days, which [the bound counts](bugs/C7.md). Decodes read on through the file.
- In a storm at full size every node has a connection to and from every other.
- A new holder looks up each stripe in the ledger, though the nodes that it fetches from know them too.
- A holder whose decoder can't be reached asks the next. If only some holders have that trouble, the stripe is decoded twice.
- Copies and Red Stuff's rebuild still pay before they ask, through the older gates of `heal/scheduler.rs`.
