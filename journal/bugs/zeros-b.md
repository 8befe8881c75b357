# zeros-b: a disk that gave only zeros passed its spot checks

**Seen.** In the simulator, the first time that it dealt such a disk. `status` called the node well again while every read still gave zeros, and claimed a shard too many.

**Cause.** A spot check asked only whether the identity files gave a byte, and then read a sliver drawn at random. That passed if the sliver was in memory, or if there was none, as on a newcomer.

By reading, there was a second way. Zeros were [doubted](zeros.md) only if *both* identity files gave zeros, so with one of them empty or on a bad sector they were believed, and slivers were forgotten.

**Fix.** A spot check fails if the identity files give zeros. They do if either does, and neither gives anything else.

**Tests.** `a_disk_that_gives_zeros_fails_its_spot_check_though_it_has_no_sliver_to_read`, `nor_if_one_of_its_identity_files_is_empty_meanwhile`.

**Cost.** One more read for each spot check.

**An independent check** read the fix for a sound disk that it would fail. That takes one identity file zeroed and the other unreadable, and lasts until the next mark or start rewrites them.

It also asked why a start on a sound flash disk may log that a segment "begins with zeros", and then that it is "cut short". In the start that it traced, the last checkpoint listed the segment among those with space to give back.
The reclaimer may empty such a segment after the checkpoint, and a start can't tell that from harm, so it audits the index and cuts the file to nothing. The audit forgets only slivers whose bytes are gone.
That is older than this fix, and costs a reading of the entries and two false warnings.
