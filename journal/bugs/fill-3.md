# fill-3: on very small hard disks `fill` jumps, and uploads are refused again after deletions (open)

**Found by** the [check of the promises](../promise-checks.md), in `full-fleet-grid`: ten nodes with `--disk-kind hdd`, on 24 MB each.

**Seen** in two runs of two on 1134e219, and in neither of two on b7cba580. The fleet was filled, and half of its blobs were deleted. Uploads went on, and then got 503 again.
A second apart, `fill` was 0.44, 0.18, 0.52, 0.99 and 0.52. The file system really was 99% full at the peak, since nothing had been freed yet. In one run the first refusal also came only at 99%, straight from 74%.

With 240 MB and blobs ten times as large the promise held, in one run. `fill` still dipped from 0.41 to 0.09 while the space was being freed.

**Likely cause,** by reading, and not bisected. Since [fill-2](fill-2.md) `fill` counts the store's overhead. That, the slivers and the condemned share are measured at different times, and disagree while a node deletes.
Such a disk also has a smaller log now, so its data reaches the slice files, which grow in steps of 64 KB. It was 95% used when `fill` said 74%.

**Test.** None yet. It shows for about a second, so a test needs the measurements in a set order.
