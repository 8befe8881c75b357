# wire-5: AWS's CRT client could not download an empty object

**Found by** an independent test of the clients.

**Seen.** 416 `InvalidRange`.

**Cause.** It begins with a range, and knows an empty object by the error's `ActualObjectSize`.

**Fix.** A 416 has that, and `Content-Range`. The client then asks for `partNumber=1`, which is served for an empty object.

**Test.** `test_a_range_of_an_empty_object_is_told_its_size`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** None.
