# fill-3: on very small hard disks `fill` jumped, and uploads were refused again after deletions

**Found by** the [check of the promises](../promise-checks.md), in `full-fleet-grid`: ten nodes with `--disk-kind hdd`, on 24 MB each.

**Seen** in two runs of two on 1134e219, and in neither of two on b7cba580. The fleet was filled, and half of its blobs were deleted. Uploads went on, and then got 503 again.
A second apart, `fill` was 0.44, 0.18, 0.52, 0.99 and 0.52. In one run the first refusal also came only at 99%, straight from 74%.

**Causes,** by reading. Since [fill-2](fill-2.md) such a disk has a small log, so its data reaches the slice files, and leaves garbage there.

| the jump | why | fix |
| --- | --- | --- |
| to 0.99 | Garbage counted as free until the disk was short of space, and then as nothing. So the disk seemed half as large | It then counts as stored and condemned, as far as it can be freed |
| to 0.18 | The slivers were measured after a removal, and what was condemned before it | The store counts its removals, and that brings each older figure up to date |
| 0.44 for 0.52 | A share of the log counted as condemned, though no removal shrinks it | Only headers and padding do |
| from 74% | Each append leaves padding, which only a rewrite frees. Checkpoints kept compaction waiting until there was no room for one | Once garbage exceeds the free space, each turn has a step of both |

**Tests.** `garbage_that_a_full_disk_has_yet_to_free_does_not_count_as_stored`, `deleting_what_is_condemned_leaves_the_fill_as_it_was_whichever_is_measured_first` and
`checkpoints_do_not_keep_a_small_disk_from_compacting_while_it_has_the_room` each fail without their part of the fix. The promise then held in `full-fleet`, once with each code.
