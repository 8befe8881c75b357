# access-11: an upload with large signed chunks kept their memory until it ended

**Found by** an independent test of access and overload, by reading.

**Seen.** With `--memory 400MB`, the thirteenth slow upload with chunks of 1 MiB would wait 60 s, and get 503.

**Cause.** The permit for the largest chunk so far was kept for the whole body.

**Fix.** Each chunk waits for its own, and gives it back.

**Test.** `uploads_with_large_signed_chunks_take_turns_for_memory`.

**Cost.** None.
