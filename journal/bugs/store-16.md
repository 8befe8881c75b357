# store-16: a node that started on a busy machine took virtual flash for a hard disk

**Seen.** Tests of the space that comes back failed by chance on a loaded machine. The node kept a hard disk's layout until it restarted.

**Cause.** A virtual disk was flash if one of 64 synced writes took under 3 ms. That can be over in a quarter of a second. A thread that waits for a busy processor takes a steady 4 ms,
and a disk that others keep busy takes longer. Beside a test suite, one such probe in 587 had no quick write.

By reading, the reverse could happen too: after a late wake-up, a platter has less than a rotation to go, and one quick write was enough.

**Fix.** [Flash takes two quick writes in a row.](../../crates/store/src/detect.rs) The probe goes on for up to 10 s, unless its times are a spindle's: steady, and 5 to 20 ms.
A directory that already has a hard disk's log gets only the 64 writes, so no restart on a hard disk is slower.

**Tests.** `flash_is_known_though_the_machine_stalls_at_first` and `a_hard_disk_is_known_within_a_second_though_the_processor_is_busy`, on times like those that were measured.
Four nodes on one emulated hard disk all knew it for one, at two starts.

**Cost.** The first start on a virtual disk that is slow and irregular takes 10 s more, as when several nodes share one spindle. Disks that Linux describes are not timed.

No probe can tell flash that is steadily slow from a hard disk: that takes `--disk-kind`. `a_blob_goes_once_nothing_keeps_it` and the tests of lost indexes, which expect flash's layout, now pass it.

`a_lost_index_costs_no_space` can't have its form of 6b9345b back. That measures 5 s after the `fsck`, in mid-checkpoint on a busy machine ([store-12](store-12.md)), and failed 5 runs of 13 even with `--disk-kind flash`.

**An independent check** ran both probes' rules in many processes at once, on one virtual flash disk of a busy machine. With 200, all found flash within 0.04 s. With 500, none took 2 s, so a crowd doesn't wait out the 10 s.
But its queue is as steady as a spindle: 299 took it for a hard disk, against 376 by the old rule. A test that needs flash's layout must still say `--disk-kind`. Whatever passes for flash now would have passed before, given as many writes.
