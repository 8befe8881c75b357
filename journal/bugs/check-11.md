# check-11: a gateway's memory grew with the machine's cores

**Seen.** With `--memory 64MB` and 300 clients a gateway may take 354 MB. It took 192 on 4 cores, and 370 on 32.

**Cause.** The pools kept their bounds, and the excess was memory that had been freed. The allocator keeps pages for each thread, and a gateway had three threads for each core.
It was also told to keep freed memory for 10 s, however large the process was. Peaks in MB, with `--memory 64MB` and 24 clients of 6 MB blobs, where 142 are allowed:

| | 4 threads | 32 threads |
| --- | --- | --- |
| before | 168, 161 | 256, 209 |
| threads limited by memory | | 172 |
| and freed memory given back | | 103 |

**Fix.** Beyond four, each thread takes 20 MB out of `--memory`, and together they get at most a quarter of it. And while the process is larger than `--memory`,
freed memory goes back at once. Both are in [`memory.rs`](../../crates/shardtide/src/memory.rs).

**Test.** `a_gateway_keeps_to_its_memory_however_many_cores_it_has` took 476 MB before, where 277 are allowed.

**Cost.** A gateway needs 2.3 GB to use 32 cores, whatever `--threads` says. One that is at its bound pays for more page faults: the run above served 304 requests where it had
served 539, on a busy machine.

**An independent check** tried to stall a gateway with `--threads 1 --memory 32MB`. The AWS CLI uploaded, copied and read 200 MB through it with retries off, and it peaked at 61 MB.
No thread that computes waits for another of its kind.
