# stress-3: a wait for a processor was called a hung disk

**Found by** an independent test of overload. A [trial on separate machines](../separate-machines.md) had shown it, without a cause.

**How it showed.** Twenty nodes with disks in memory shared a busy core. Nearly all logged that the disk had not answered, and refused their peers' reads, so passes started over.

**Cause.** The watchdog's 5 s began before a read had a thread, and sums and decodes use the same threads. The same wait counted as the disk's time for scrubs, and for repair's rests while reading back goes first.
A thread that lost its processor within a system call counted as stuck at the disk, and could make its node a failed holder.

**Fix.** A disk hangs if one read has waited 4 s, and its thread needs no processor, by `/proc`. It also hangs if for 4 s no background work has ended and no background thread could run, which finds a disk that holds every thread in calls that the store doesn't time.
Scrubs have the same rule with 30 s. A rest goes by the read's own time. A client's call keeps its deadline, whatever has held it up, but the log no longer blames the disk for that.

In the window a decode now counts for what each helper reads, if that is more than the holder stores. That shortens the queues that a small holder makes at large helpers. Among equal nodes they remain 2 s of the repair rate.

**Tests.** `a_wait_for_threads_that_need_only_a_processor_is_no_hang`, `a_disk_that_holds_every_thread_is_found_by_a_read_that_never_gets_one`, `a_wait_for_a_thread_earns_no_rest`, `a_decode_for_one_shard_counts_for_what_large_helpers_read`, and `scripts/repros stress-3`.

**Cost.** Two reads of `/proc` for each read for repair. A change whose nodes are all short of processors is still late: that is [C5](C5.md).
