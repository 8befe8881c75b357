# The erasure code

Red Stuff, in `crates/erasure`, turns a stripe into slivers. Three things it does are on hot paths: `encode` on every upload, `decode` on
every read while holders are down, and `symbols` over everything a node stores whenever a shard is lost.

Figures are from `cargo bench -p erasure` on one core of a shared 32-core AMD EPYC with AVX-512 and GFNI. Other work was
running, and one benchmark varied up to twofold between runs. Trust large ratios, not digits.

## Parameters

A stripe is n − 2f rows by n − f columns, and both axes are extended to n. Walrus needs f = n/3 because its nodes may lie. Ours
only crash, so f is free, and by default 100 of 1,000. By arithmetic:

| | stored | read to rebuild a lost pair |
| --- | --- | --- |
| two dimensions, f = 333 | 4.49x | the pair's own size |
| **two dimensions, f = 100** | **2.36x** | **the pair's own size** |
| one dimension, 800 + 200 | 1.25x | the whole stripe: 800 slivers |

## Layout

The payload fills the matrix row by row, so systematic primaries are plain slices of it. A range read fetches the rows that
hold it and decodes nothing, and `encode` borrows those slivers instead of copying them.

`reed-solomon-simd` keeps 32 low bytes and then 32 high bytes in each block of 64. Used as it is, the two axes agree only if
symbols are multiples of 64 bytes, which makes the smallest matrix 46 MB. We define elements as little-endian `u16`s instead,
and split and merge bytes at the kernel's edge. Any even symbol size then works, and the matrix grows in steps of 1,440,000 bytes.

Padding is zeros, and so is parity of nothing but padding. Rows past the payload's end are empty, secondaries stop at the last
used row, and parity primaries are no longer than the first row.

| payload | whole matrix, extended | stored | ratio |
| --- | --- | --- | --- |
| 100 | 3,400,000 | 22,100 | 221 |
| 10,000 | 3,400,000 | 382,000 | 38 |
| 1,000,000 | 3,400,000 | 2,472,000 | 2.47 |
| 1,440,001 | 6,800,000 | 3,764,001 | 2.61 |
| 23,040,000 | 54,400,000 | 54,400,000 | 2.36 |

Known zeros count towards decoding too: a payload of one row needs one primary, not 800. The work shrinks with the bytes, so
100 bytes encode in 6 µs. What doesn't shrink is the 2f parity rows: this is no code for small files.

## Decoding in transforms of 256 points, not 2,048

The library's decoder transforms the whole codeword, rounded up to a power of two. Its parity is rounded up first, so our two
codes take 256 + 800 and 128 + 900 points, and both just miss 1,024. It also finds the erasure locator over all 65,536 points.

`line.rs` decodes from the syndrome instead: encode with zeros for what is lost, compare with the parity that survived, and solve
on the parity's points alone. That is about two encodes. The locator becomes two short sums of logarithms for each lost row and
each spare, so it needs neither a Walsh transform nor a cache. With 100 of 800 rows lost, in one run, on the same arithmetic:

| MB/s | 1.44 MB | 23 MB |
| --- | --- | --- |
| the library's decoder | 532 | 334 |
| from the syndrome | 1,410 | 1,406 |

The code itself is still the library's, byte for byte: the tests compare every sliver with one library call per row and column.
We call its transforms directly, a tile at a time, rather than its encoder, which would copy everything in and out once more.

## Two kernels

The portable kernel is the library's engine (AVX2 here). The other uses GFNI, and is chosen at run time. Each is property-tested
against the library's naive engine. Portable at ae3ce11, GFNI at 985a520, with a load average of 2 to 4:

| MB/s, n = 1,000 | portable, 1.44 MB | GFNI, 1.44 MB | portable, 23 MB | GFNI, 23 MB |
| --- | --- | --- | --- | --- |
| encode | 905 | 1,551 | 1,057 | 1,837 |
| encode, BLAKE3, a CRC of each sliver | 770 | 1,150 | 662 | 1,203 |
| decode, 100 rows lost | 1,410 | 4,681 | 1,406 | 1,667 |
| symbols of secondaries, for 100 lost | 1,025 | 1,190 | 2,504 | 7,831 |
| rebuild secondaries, in batches | 336 | 346 | 1,280 | 2,304 |
| the library's plain 800 + 200 encode, in that run | 2,813 | 4,164 | 1,726 | 2,106 |

At 23 MB with GFNI, hashed and checksummed encoding is 0.57 times the plain one-dimensional encode. With 8 MB payloads, n = 100
and n = 4 encode at 2,100 MB/s.

The better reason for GFNI is its tables, when 2,000 nodes share a machine. A process's first encode took 0.5 ms and 0.4 MB of
memory, against 9 to 13 ms and 8.7 MB. Scratch space is about 300 KB and lasts for one call, so an idle process holds none.

We expected GFNI to make everything several times faster. It did only where the data is in the cache and symbols are wide. With
it, the transforms are 12% of a 23 MB encode; copying, zeroing and transposing are over half.

## Tiles and prefetching

Encoding 23 MB, medians of 41 interleaved runs in ms, on a busy machine:

| tile | no prefetch | prefetch rows | and the transpose's source |
| --- | --- | --- | --- |
| 32 KiB | 22.2 | 20.0 | 17.9 |
| 64 KiB | 19.2 | 18.2 | 16.1 |
| **128 KiB** | 18.6 | 17.7 | **15.9** |
| 256 KiB | 18.2 | 18.7 | 17.3 |
| 512 KiB | 18.2 | 19.2 | 18.0 |

Prefetching made no difference to decoding at this tile size (12.6 ms against 12.4).

## Batches

A rebuild by itself takes 30 to 40 µs for any stripe from 1.44 to 23 MB. In a batch with the same helpers it takes 5 to 12 µs a
sliver. So batching is worth 3 to 7 times, and rebuilds that heard from different helpers are still cheap.

## Left as it is

- **Two-byte symbols** are transposed one at a time, which is 45% of their encode. A SIMD transpose would save at most 0.4 ms a
  stripe and half a microsecond a sliver, on the stripes that hold the fewest bytes.
- **Stripes over 25 MB** have secondaries of over 32 MiB, which glibc maps afresh each time. At 68 MB the page faults bring
  encoding down to 690 MB/s and decoding to 710. Keep stripes below that.
