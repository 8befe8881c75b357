# stress-8: under a mixed load a gateway exceeded its memory

**Found by** an independent test of overload. **Fixed.**

**How it showed.** With `--memory 512MB`, a frozen node and 52 clients, it grew by 576 to 648 MB, where 553 are allowed.

**Cause.** Five things were not counted. A stripe was charged four times its size, but with f = 333 its payload, parity and slivers take seven. A whole read's hash kept a stripe after its memory had been given back. The queue for MD5 held 32 pieces for each upload. Nothing was set aside for the first four threads' heaps. And freed memory was kept until the process was already over its limit.

**Fix.** A stripe is charged by its layout, and a read waits for its hash. MD5 lags by 256 KiB for each body, and 16 MiB more for all together. Up to 80 MB is set aside for those threads, and freed memory goes back from seven eighths of the limit.

**Test.** `a_stripe_is_charged_for_its_payload_and_all_its_slivers_whatever_the_code`, `bodies_that_outrun_their_hashes_keep_to_their_allowance`, and the script.

**Cost.** The pools are smaller by 80 MB, or an eighth if that is less. With a large f, fewer stripes are saved at once.
