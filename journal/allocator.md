# The allocator

One program is both a gateway, which goes through gigabytes a second of buffers of many megabytes,
and a node, of which 2,000 must fit on one machine at under 20 MB each.

The test: 20 nodes on tmpfs; 64 blobs of 1 to 64 MB (2.1 GB) uploaded four at a time, then read.
Two runs of each. The machine was very busy (load over 100 on 32 cores), so trust the faults and the
sizes, and not the seconds. About 13 MB of each node's RSS is the program's text, which they share.

| | idle node, MB | node after the load, MB | gateway's faults | gateway's system time, s | gateway's peak, MB |
| --- | --- | --- | --- | --- | --- |
| glibc | 14 | 34, 40 | 728k, 648k | 6.5, 6.1 | 775, 850 |
| mimalloc as it comes | 26 | 57, 55 | 10k, 10k | 4.4, 4.8 | 604, 704 |
| mimalloc, no huge pages | 16 | 41, 39 | 167k, 197k | 4.7, 4.8 | 531, 571 |
| the same, purging at once (one run) | 16 | 20 | 3,996k | 21.3 | 354 |
| huge pages for gateways only, and tidying | 16 | 33, 34 | 11k, 9k | 5.7, 4.6 | 690, 604 |

mimalloc asks for transparent huge pages, which removes the gateway's faults and takes an idle node
over its budget. Its own switch is read before `main`, so the program uses `prctl` instead: off as
its first act. A gateway used to turn them on again, until [that proved costly](huge-pages.md).

A node that has been busy doesn't shrink back. I guessed that freed memory was waiting for a purge
that only activity triggers, and had each worker collect before it sleeps, at most once a second.
That gave back 7 MB of 25. A forced collection gave no more than 2 MB beyond it, so the guess was
mostly wrong. Purging at once does give it all back, but took the nodes' system time from 8.7 s to
16.7 s. So a node that has worked hard stays near 33 MB.
