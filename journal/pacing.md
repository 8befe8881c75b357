# TCP's pacing, and the stalls in lone reads

**The problem.** Some lone reads stalled for 30 to 50 ms, and one stream stayed near 1.1 GB/s [whatever we changed](overlap.md#receiving-tried-and-not-kept).

**The test machines' kernels default to BBR.** It paces a connection by the rate that it has lately seen, and ours carry bursts between silences.
So the cluster's own connections [ask for CUBIC](../crates/wire/src/tcp.rs), which is Linux's usual default. On a machine that has that already, nothing changes.

## How we knew

`ss -ti` sampled the connections that had just sent, during 150 lone reads of 16 MB from 20 nodes. These are dev builds in turn, on a busy machine.

| | BBR | CUBIC |
| --- | --- | --- |
| the lowest pacing rate of about 600 samples, MB/s | 1; 2; 6 | 99; 97; 80, which is not enforced |
| a read's median, ms | 46; 43; 41 | 39; 40; 30 |
| the slowest | 144; 128; 122 | 75; 57; 58 |

At 1 to 2 MB/s, one of loopback's packets of 64 KB waits 30 to 60 ms, and a read waits for the slowest of 20 connections. We didn't match single stalls to single samples.
