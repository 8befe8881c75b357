# small-reads: a change of a few small blobs was late on a busy flash disk

**Found by** `six_drills_keep_every_promise`, twice, both times in seed 6's change to epoch 5: 18.7 s of 16.0, and 23.5 s of 16.5.

**How it showed.** Fifteen healthy nodes had yet to read back 4 MB each. Four that were handing shards over logged that their disks hadn't answered for 5 s, and their successors began again.

**Cause.** A node makes its background requests one at a time, each behind the editors'. The bound goes by bytes, but small slivers took a request each unless they touched.
With 170 small blobs and 42 shards a change took 2,200 requests of a node, and 2,040 on d0dc5ecb. So a disk that took 8 ms for each made it late. The six drills share one disk, and keep it busy.

**Fix.** Background reads of the log pass over gaps of up to 16 KB, and reading back takes 64 slices at once where it took 16. The same change takes 520 requests.
On real processes, with 8 ms added to each of one node's reads, it took 23 s of 21 before, and 7.5 s after.

**Test.** `small_slivers_on_flash_are_read_back_and_copied_in_few_requests`, which counts 200 requests without the fix.

**Cost.** Up to 16 KB more are read for each small sliver that is copied.
