# The cost of a call

## The problem

On 1,000 nodes, 85% of a 16 MB upload's processor time was fixed, and a call cost a node about 340 µs. `cargo bench -p wire` had said
20 µs for both ends, since there one warm thread makes every call. A real node sleeps between calls, and wakes with cold caches and
a cold TLB. So its profile is flat, and a call costs the wakings that it causes and the distinct code and data that it touches.

## The floor

[call-floor.c](patches/call-floor.c) forks servers that do nothing but wait in `epoll`, read, run AES-GCM over TLS-sized records, do the
disk's part on tmpfs, and answer. Each is called 4 to 6 times a second. CPU µs a call, in two runs (190 and 30 servers) on a busy machine:

| | server | caller |
| --- | --- | --- |
| from memory, as `GetMarks` | 31–33 | 15–17 |
| a read of 20 KB, as `Fetch` | 34–45 | 20–26 |
| a synced write of 26 KB, on one thread | 49–52 | 22–23 |
| the same through a writer's thread and back, as `Put` | 68–81 | 21–26 |
| the same, and the writer answers | 60–88 | 21–29 |

A hung disk must not stop a node's other work, so `Put`'s floor is the one with a writer.

## What a node did

By `strace` and `perf`:

- A `Put` went to a blocking thread and back to check the data directory's place, and then to the writer and back: five wakings where three do.
- Any call started the connection's beats, which went on for two ticks after it was answered. tokio's timer wheel takes two wakings for each.
- Every call had a task of its own, and each poll of a connection went through four futures, a channel, two cancellation tokens and two `Notify`s.
- An idle node woke 33 times a second, mostly to measure its free space on a blocking thread, and each timer polled all fifteen of its loops.

## The changes

1. **One loop for a connection** ([`server.rs`](../crates/wire/src/server.rs)). It has a timer only while it owes a reply or a call is arriving.
   `GetMarks` [begins in that task](../crates/wire/src/router.rs), and gets its own only if it has to wait. This is by kind, and
   not for all, since a handler that computes would hold up its connection's beats. Reads began there too, and the figures below include that.
   It was undone: with every read call slowed by 1 s, even those of the cache, nodes sent no beats and were taken for silent (`a_slow_copy_of_a_part_keeps_its_client_waiting`).
2. **The writer checks the place,** once for each commit. So the check is later than it was, and no caller of the store can forget it.
3. **Idle loops [share their wakings](../crates/host/src/ticks.rs),** and a disk with 16 GiB free is measured once a second, not four times.
4. **Only the loop that was woken is polled.**
5. **A small frame is read straight into rustls's buffer,** with no 64 KB one before it.

Release builds ran side by side, in small clusters with a shard and 16 KB for each node, and took four requests a second. The figures are for one node,
net of idle, and are whole requests: a put includes its marks, and a get and a 404 their hearings. **The machine had a load of 100 to 230, and
CPU times moved by a quarter from run to run,** so only ratios within a run mean anything. Each is given, with the worse ones too.

| CPU, after over before | idle | put | get | 404 |
| --- | --- | --- | --- | --- |
| 1 alone | 1.09 | 0.81 | 0.56 | 0.50 |
| 2 and 3, over 1 | 0.75 | 1.00 | 0.82 | 0.88 |
| 1 to 3 | 0.62, 0.65, 0.82 | 0.81, 0.93, 1.05 | 0.46, 0.94, 1.04 | 0.44, 0.80, 0.84 |
| 4 and 5, over those | 1.02 | 0.88 | 0.96 | 0.80 |
| all | 0.66, 0.71 | 0.78, 0.92 | 0.61, 0.90 | 0.64, 0.66 |
| wakings, before and after all | 33 → 18 a second | 7.3 → 4.8 | 1.7 → 0.9 | 2.2 → 1.2 |

In the last run a node spent 73 µs on a 404, 100 on a get and 428 on a put with its marks. **That misses twice the floor:** narrowly for the first two,
and by far for the put. Twenty nodes flat out, timed in turn on the same busy machine, went no slower: 164–197 MB/s up became 186–236, and 371–386 down 407–521.

## What failed, or was not done

- **A wrong guess:** that halving the wakings would halve the cost. Those that went were the cheap ones, which touch little.
- What remains is flat. Of a node's time under uploads, a third is tokio's parking and scheduling with its system calls, 8% the allocator, 7% postbag,
  which allocates for each nested struct, and 4% rustls's reading. Heartbeats also cost more while there are new stripes to apply.
- Fat LTO with one codegen unit should touch fewer pages. Its build had not ended after nine minutes on 32 cores, shared with other builds, so it is unmeasured.
- An executable at a fixed address would let a machine's nodes share their tables of pointers. It gives up address randomisation, and
  `crc-fast` doesn't build so, since it is also a shared library.
- Having the writer answer saves a waking, but in the floor's runs it won once and lost once, and TLS's state would have to cross threads.
- A record layer of our own, on keys from rustls, would save two copies each way. It wasn't tried: that is cryptography to maintain, key updates included.
- **The gateway's end is unchanged,** apart from 5. At 1,000 nodes it had spent 24 µs on each call of a 404 and 38 on each of a 1 MB put, which is
  1.5 and 2.3 times the floor. Its largest entries are the kernel's waking of the node and its own workers' parking, and spawning a task for each call is not among the first 25.
