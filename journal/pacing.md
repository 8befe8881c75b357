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
An [earlier round](bytes.md#the-stalls-of-30-to-50-ms-in-lone-reads) found no difference on an idle machine, where such stalls are rare.

## What it gains

On the busy machine, with CUBIC on every socket by a route's `congctl`, 16 readers got 5,660 and 4,630 MB/s, against 2,890 and 3,110.
**An idle machine gained far less:** [5, 16 and 38%](master-speed.md#each-by-itself) in three rounds, the last two with a noisy host. Uploads gained nothing that we can be sure of.

## Whose choice it is

- A gateway's port for editors keeps the machine's default, since BBR may be right for far editors. Only a port on loopback gets CUBIC.
- A local cluster is on loopback, so a peer that is timed beside it would still have BBR. Time both with CUBIC on every socket too.
- An upload is paced by the editor's kernel, which we can't choose.
- A process that isn't root gets CUBIC only if `net.ipv4.tcp_allowed_congestion_control` lists it.

**Not measured:** real networks, 1,000 nodes, and long links that lose packets, where BBR would do better between nodes.
