# stress-8b: a gateway with under about 400 MB exceeds its memory

**Found by** trying [stress-8](stress-8.md)'s fix with less memory. **Open.**

**How it shows.** Under that mixed load, on the default code, `--memory 256MB` grew by 326 MB, where 297 are allowed. With 384MB it held.

**Cause.** A pool gives all of itself to a request that is larger. So a gateway always saves one full stripe, reads one and decodes one at a time, which is about 190 MB, and its four threads' heaps take about 100 MB more.

**Tried.** Setting an eighth aside, and giving freed memory back sooner, brought it down from 347 MB. Shorter stripes would lower the largest blob's size, and wouldn't help to decode those that are stored.

**Test.** `a_pool_lets_nothing_in_that_it_cannot_cover`, and in some runs `tests/regression/overload/a-small-gateway-exceeds-its-memory.py`.
