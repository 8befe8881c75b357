# stripes-1: one slow disk set the pace of a rebuild on the grid

**Found by** an independent test of stripes and repair.

**How it showed.** One of 20 nodes was dead, and another's disk read 300 KB/s. The successor was ready after 79 s, for a bound of 22, and the change gave up on it.

**Cause.** A sum waited for every term, a decode for every primary, and a holder for every survivor. [sweep-2](sweep-2.md) had been fixed only for Red Stuff.

Its tests found two more of the kind. A survivor whose hung disk held every thread never answered a call for sums, so the successor was never ready. And with under ten successors a decode waited for the slowest to store its slivers.

**Fix.** A holder that is behind [finds the slow nodes, and plans without them](../slow-helpers.md). Sums and decodes pass the disk's watchdog, as reads do.

**Tests.** `a_helper_with_a_slow_disk_makes_no_successor_late`, `a_helper_whose_disk_hangs_makes_no_successor_late`, `slow_helpers_hold_up_no_decode`, `a_slow_successor_holds_up_no_other`, and `scripts/repros stripes-1`, in which the successor is now ready after 6 s.

**Cost.** Going round a node reads as much as if it were dead. The slow node must still read back what it holds, and the change waits for that until twice its bound, as promise 11 says.

## A rack of slow helpers

**How it showed.** In the simulator, two of 100 nodes were dead, and eight more took 1 s for each piece of disk work. The successors were ready after 29 to 45 s in five seeds, of a bound of 24.7.

**Cause.** From the third on, a slow peer had to keep one call waiting for 4 s, then 8, and up to 32. That is to keep repair from going round one node after another where all processors are full.

**Fix.** A wait of 2 s is enough if it is also 32 times the usual, which is the median of the latest calls, or for a decoder the time of half its helpers. The same seeds then take 8 to 14 s.
Dropping the longer waits altogether was no quicker in the two runs of an easier case that compared them, and would bring back [what failed](../slow-helpers.md#what-failed).

**Test.** `a_rack_of_slow_helpers_makes_no_successor_late`.

**Cost.** Where processors are so full that a few calls take 2 s while most take under 60 ms, more peers are gone round, within f. In three of the simulator's crowded cases nobody was, before or after.

## The same rack under Red Stuff

**How it showed.** That case took 102 to 149 s, of a bound of 30. The first guess was that such a helper answers each batch within the 2 s that [sweep-2](sweep-2.md) allows. But with 0.5 s allowed, three seeds took 102, 180 and 130 s.

**Cause.** The log showed one successor ready in 10 s, and only the other late. The slow helpers included all the rest of that one's column, so only they had its checksums. A helper was left out only if others could finish the batch,
so all eight were waited for. Had they been dead, a survivor would have decoded for the checksums.

**Fix.** Slow helpers are left out if the others have enough *symbols*, and the checksums are then [asked for](../../crates/node/src/heal/redstuff/lost_checksums.rs) as if they were dead. That gave 35 s.
A pass knew only the slow helpers that it had asked itself, so it could still choose another as the decoder, or let the decoder wait for one. With all that the node has found slow left out, within f, it takes 12 s.

**Test.** `nor_does_such_a_rack_under_red_stuff`, which was expected to fail.

**Cost.** A decode of each stripe whose column is all slow or dead, once the change is behind.

The same log had "its primaries don't give its root" from a decoder whose disk was only stuck. It now passes that error on, and fetches no spare primaries.
