# busy-disk: tests that keep a whole disk busy failed beside the others

**Found by** the full test run, on a machine whose disk takes about 4,000 requests a second.

**How it showed.** In `a_leaver_and_a_helper_lose_index_files` a change took 17 to 27 s of a bound of 13.6 s. `a_clean_fsck_is_true_however_files_were_wrecked` and `ten_changes_in_a_row…` each ran out of one of their waits.

**Cause.** Ten nodes with 600 files each share one disk with every other test. Beside only three other tests d0dc5ecb was late too, at 14 s. But the store has also become slower at this:
each change now reads every file's trailer and the log's headers ([slivers-4](slivers-4.md)), and an audit mended each file with syncs of its own while readers waited.

**Fix.** The files of one step of an audit are mended together. A trailer is read in one request with its file's table, and with its headers if the file is short. It took two of its own, since the first always
came short of a block. Headers of the log that lie within 32 KB of each other share a request. With [small-reads](small-reads.md), a change of 200 small blobs on 1,000 shards takes of a node:

| | reads of slice files | of the log |
| --- | --- | --- |
| d0dc5ecb | 600 | 2,800 |
| before | 1,400 | 2,870 |
| now | 400 to 800 | 270 |

**Test.** `a_trailer_takes_no_request_of_its_own_nor_does_each_short_record`.

**Cost.** Up to 128 KB more are read with a trailer, which is read again for every 1,024 stripes of its file. A file that has nothing but garbage is no longer verified.

**The bound had no term for the number of files.** A slice has a file for each lease, and a gateway takes a new lease whenever it starts. So a hard disk can have as many files as slivers, and the bound allowed 0.53 seeks for each on the grid, and none under Red Stuff.
It now has two seeks for each file of a hard disk, at the rate that the disks have measured. `each_file_of_a_hard_disk_takes_two_requests_however_little_it_has` counts that work,
and `the_bound_has_time_for_a_hard_disk_to_seek_twice_for_each_small_file` checks the bound. No late change was shown on a real hard disk. A full disk of 16 TB has about 16,000 files, which adds about five minutes.

On flash a file has at least one sliver, and [grid-1](grid-1.md) allows 0.1 ms for each. That is for a disk of the node's own. The ten nodes of these tests had under 400 requests a second each, which can't sustain their repair rate, as the next section says.

Drill 6 of `six_drills_keep_every_promise` was late for a [like reason](small-reads.md), and drill 4 [for one of its own](replanned.md).

## The tests asked more than their machine had

One full run took twice as long as usual, and in it all six drills, the drill that has no faults, and four judged tests failed. The drills' histories have uploads
of 2 s at the median, and a stall of 10 to 18 s in all of them at the same moment. Whether that machine lacked more of its disk or of its processors is not known.

The bound "takes disks, processors and a network that can sustain the repair rate". This is what drill 4 asks for, in about a minute:

| | d0dc5ecb | b05f149a |
| --- | --- | --- |
| requests to its disk | 258,000 | 362,000 |
| processor time | 149 s | 159 s |

So seven drills at once wanted ten times the disk's 4,000 requests a second, and about 20 of the 32 cores. The set-up was wrong, and is changed:

- The drills, and the four tests that keep a whole disk busy, have the machine's own disk, one at a time.
- Meanwhile the other cluster tests run under `scripts/fast-disk`: on ext4 as before, but with its blocks in memory. So do `ten_changes_in_a_row…` and the open repros, afterwards.
- `decisions` runs first, by itself, once the programs are on the disk. Beside the simulator and other work, two of its ledgers once timed out.

No test's limits, load, seeds or judge were changed by this. But it is weaker in one way: those other tests no longer meet a disk that is slow by accident, and
that has shown real bugs. `cargo test` by itself still runs them on the real disk.

The order has [changed again](../ci.md) since.

The 40% more requests are a cost of the fixes since d0dc5ecb. That drill's clients made 14% more calls, and the rest has not been divided among the fixes.
