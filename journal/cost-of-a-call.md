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
- A record layer of our own, on keys from rustls, would save two copies each way. It wasn't tried: that is cryptography to maintain, key updates included. It was [built later](bytes.md).
- **The gateway's end is unchanged,** apart from 5. At 1,000 nodes it had spent 24 µs on each call of a 404 and 38 on each of a 1 MB put, which is
  1.5 and 2.3 times the floor. Its largest entries are the kernel's waking of the node and its own workers' parking, and spawning a task for each call is not among the first 25.

## A second round: no hand-over, and cold branches

### Where the time was

At 45ad0bed, by `perf` on 500 and 1,000 nodes, in µs for each node of a 16 MB request, net of idle:

| | all | the kernel's switching and waking | the rest of the kernel | allocator | postbag | rustls, without the cipher |
| --- | --- | --- | --- | --- | --- | --- |
| a node, put | 332 | 69 | 47 | 34 | 14 | 10 |
| a node, get | 136 | 20 | 23 | 13 | 7 | 8 |
| the gateway, put | 137 | 35 | 25 | 8 | 2 | 3 |
| the gateway, get | 68 | 14 | 18 | 6 | 1 | 2 |

Two thirds of a node's time was in its own code, and functions of a few instructions each took a microsecond. So the cost is that of running any code for the first time
since the last waking. The machine has no hardware counters, so what is cold had to be found by experiment.

### The changes

6. **Calls and replies are [postcard](../crates/wire/src/head.rs).** [postbag](encoding.md) was chosen so that versions could run together, and they no longer may. Stored records keep it.
   With this came one system call less for a long frame that follows another.
7. **A node with one thread [commits inline](../crates/host/src/inline.rs),** so a `Put` or a `StoreMark` is one waking, where it was three. The thread lets go of its runtime, sets a timer, writes and syncs.
   If the timer goes off, after 5 ms, a standby thread runs the tasks until the disk answers. Work that keeps taking over 0.5 ms goes back to other threads, and is tried inline once in 1,025 times.
   The log is committed inline only on flash, for at most 256 KB, and while the writer's thread sleeps, so that no put passes a removal.
   **It gains nothing on hard disks, or with several threads,** where tokio has no way to let go of a worker without waking another.
8. **On one thread, a lone read begins in its connection's task.** A task of its own would hold up just as much there.
   Testing this showed that one-thread nodes already failed `a_slow_copy_of_a_part_keeps_its_client_waiting`. Now one slow read of the cache [sends the next ones](../crates/node/src/cached_reads.rs) to other threads.
9. **The gateway spawns no task for a fetch, and one for 64 puts.**
10. **The collector and the spot checks wake on the shared tick.**

Six clusters of 300 nodes and 300 shards ran side by side, and took requests in turn. Each node had one thread, and got as many bytes as one of 1,000 does of 1 MB or 16 MB.
The machine had a load of about 200, so idle could not be subtracted well. A node's first figure is its CPU µs *while a request ran*: the lower tercile of the nodes that woke, and the median of 32 puts or 128 gets.
The second, in brackets, is the mean net of idle, which includes later work such as following the live set, and moves by a quarter from run to run. Builds are of the dev profile, except b7cba580's.

| | node: put of 1 MB | put of 16 MB | get of 16 MB | idle, a second | gateway, for each node: the same three |
| --- | --- | --- | --- | --- | --- |
| b7cba580, release | 537 (566) | 642 (575) | 179 (157) | 2,466 | 133; 185; 77 |
| 45ad0bed | 359 (493) | 443 (581) | 182 (191) | 1,643 | 96; 152; 76 |
| with 6 | 331 (502) | 409 (695) | 166 (175) | 1,475 | 92; 142; 75 |
| and 7 | 270 (338) | 341 (433) | 167 (156) | 1,543 | 88; 139; 73 |
| and 8 to 10, on 9d2fc0e7 | 256 (377) | 324 (538) | 145 (152) | 1,217 | 87; 131; 69 |
| 6 and 7, at a fixed address | 196 (279) | 288 (361) | 108 (141) | 1,226 | 90; 137; 71 |

So by itself 6 takes 8% off a node's call, 7 takes 17% off a put, 8 takes 13% off a get, and 9 up to 6% off the gateway. 10 was not timed apart from 9d2fc0e7's smaller heartbeats.
On 35 nodes, 6 gained nothing for a put and 14% for a get, and 7 again 18%. On 60, all of them together gained 49% for a put and 20% for a get.
**A node still pays three to four times the floor.**

`cost` ran once each on 1,000 nodes, with three windows, at a load of 180: b7cba580's release build, and a dev build of these changes on d3aa3836, which also has fewer rounds.
CPU ms went from 731 to 401 for a put of 1 MB, from 762 to 453 for one of 16 MB, and from 248 to 168 for a get of 16 MB. The two puts took 49 and 77 ms, where they had taken 67 and 102.
**Each of those misses [its bar](fixed-cost-figures.md#the-bars).** Nothing was timed on an idle machine.

### What was tried, and left out

- **A fixed address is the largest gain that was found, and it is off.** [Linking with `-no-pie`](patches/fixed-address.patch) took 35% off a node's get in both runs, and 16 to 34% off a put.
  Turning randomisation off with `setarch -R` gained 11 to 30%. We take it that the processor's branch history goes by virtual address, so that a machine's nodes can share it only if their code lies at the same one.
  It gives up the randomisation of the program's own code, in gateways too, and storage machines have processor time to spare. Use it where hundreds of nodes share a machine.
  Forking a machine's nodes from one process should gain as much and keep the address secret. That was not built.
- **A wrong guess: that the TLB was the cost.** Huge pages for the text gained 7 to 12% in one run and nothing in another. For the heap they lost 8 to 56% on puts, and took 22 MB a node.
  [Putting the hot functions together](patches/code-order.patch) brought nine tenths of the samples from among some 900 pages into 120, and gained about 10%, which is within the noise.
  It adds 17 s to a link, and its list goes stale.
- **[glibc for small allocations](patches/small-allocations.patch),** which reuses the block that was freed last: 410 µs a put against 394, and 135 a get against 137.
- **Fewer calls for a read.** A whole stripe lies on all the holders of its plain rows, however small it is, and each is called once. Only another layout would change that.
  A cache of stripes in the gateway would serve `cost`'s repeated reads, and make no call cheaper.

## A third round: forking

`local` now [forks](../crates/shardtide/src/forker.rs) its processes from one that has no thread, has drawn nothing and has read no secret. So a machine's nodes have their code at one address, which is still random.

The forker is started with a blank for each argument, and each child writes its own over those, so `ps` and scripts see what they always did. That takes one forker for each length of name,
and so 2,000 nodes are two large groups. The forker ends once they are ready. A node that is started alone later has an address of its own, and so have those of `fleet up`.

Two pairs of dev builds ran side by side on 100 nodes and 100 shards, with puts and gets of 0.1 to 1 MB, at a load of 250. A node's CPU µs for a request, idle work included, went from 522 and 491 to 369 and 366,
which is **27% less.** The gateway's stayed at 114 to 121.

What is left is flat at both ends. In a release build the gateway spends 35% in the kernel, 12% in tokio, 8% allocating and 5% in our own framing, and no function of ours has 2%.
A put makes a node about twelve system calls, four of them to check that its directory is in place, and two for the timer of an inline commit. All of a node's time in the kernel is a quarter.

To fork in `fleet up` too, fork only each node's first start, so that a restart still runs an upgraded program, and at a new address. The forker must then stay as their parent,
and they must end with it. A node's end shows as that of its log's pipe, and `Forker::wait` then has its code. Whether that gains anything with a few nodes to a core is unmeasured.
