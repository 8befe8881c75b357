# The transport

## The problem

An upload talks to up to 1,000 nodes for each stripe, in frames of 3 KB to 3 MB, and a rebuild asks
hundreds of helpers for 2 KB each. So the cost of a call, of a byte and of an idle connection all
matter. A prototype had shown gRPC with TLS at 1.9 to 3.6 times the CPU of plain frames over rustls,
so `wire` is plain frames: a 14-byte header, an [encoded](encoding.md) head and a raw body, many calls to a connection.

## Membership

Every member derives one Ed25519 key from the secret, and both ends present it as a raw public key
(RFC 7250). Certificates would have needed a CA, a generator and a right clock, and said no more than
"I know the secret". A pre-shared key would be cheaper, but rustls 0.23 has no external ones.

A process presents its current secret's key and accepts any of its secrets', so a rotation is three
rolling restarts: `old new`, then `new old`, then `new`.

In TLS 1.3 the client finishes before the server has judged it. So the server greets it with two
bytes, the wire version, and no call is sent before them. That is one more round trip, and buys plain
errors for a wrong secret and a wrong version. ALPN could refuse a version, but not name the other's.

## Time limits belong to connections

A rate-limited copy may take minutes, and a frozen node must be given up in seconds. No timeout on a
call does both. Instead a server beats every 500 ms while it owes answers, and a caller fails all
that waits after six beats of silence. The details that took thought:

- Silence is counted in wakings and not in seconds, so a caller that was itself frozen blames nobody.
- A call that was sent counts as waiting after its caller has dropped it. Hedged reads give up long
  before 3 s, and would otherwise never find a frozen node out.
- A frame that is still arriving earns beats only while it advances. Otherwise a server would keep
  alive a caller whose bytes are being lost.
- A connection that closes while idle is no failure. If the next call is what discovers that, it is
  sent once more on a new connection. So calls must be safe to repeat.
- After a refused port the next call dials for itself, which costs no wait. After silence calls fail
  at once, and the dialling goes on in the background.
- A handshake holds one of 128 slots for 250 ms at most, then carries on without. A plain semaphore
  would let 128 frozen peers stop all dialling for 3 s.
- Repair's connections [beat less often](storm-control.md), and go slower and wait longer when the network is [congested](congestion.md).

## What it costs

`cargo bench -p wire`: both ends in one thread, over loopback. Figures are CPU time, user and kernel,
**for both ends together**, as the range of three runs. The machine was very busy (a load of 200 on
32 cores, with AVX-512 and VAES), so only large differences mean anything.

| | aws-lc-rs (chosen) | ring | aws-lc-rs, reading 4 KB at a time |
| --- | --- | --- | --- |
| a handshake and a first call of 40 KB, µs | 343–520 | 433–615 | 360–531 |
| an idle connection, KiB, without the kernel's | 21.6 | 20.7 | 21.6 |
| a call of 3 KB, µs | 17–22 | 18–23 | 18–23 |
| calls of 64 KB, s a GB | 0.61–0.75 | 0.63–1.61 | 0.69–0.95 |
| calls of 3 MB, s a GB | 1.34–1.90 | 1.41–2.22 | 1.32–2.09 |
| with malloc keeping its memory (load 40): 64 KB | 0.48–0.60 | 0.61–0.68 | |
| the same, 3 MB | 0.64–0.82 | 0.74–0.83 | |

These are warm calls. A node that wakes for one pays [far more](cost-of-a-call.md).

A handshake is 754 bytes. A call and its reply add 73 bytes between them, and 22 for each further
16 KB. 2,000 idle connections send nothing, and took 0.3 ms of CPU in 3 s.

aws-lc-rs is a little ahead, by about a tenth at 64 KB, and builds with a C compiler alone. rustls
reads 4 KB at a time, so the socket reads 64 KB ahead, into a buffer that it frees when idle.

**A wrong guess:** that large frames would be the cheapest per byte, and the cipher their main cost.
They cost twice what 64 KB frames do, and the cipher is a tenth of the profile. glibc gives each large
body back to the kernel, and the next one faults its pages in again. Raising `MALLOC_MMAP_THRESHOLD_`
and `MALLOC_TRIM_THRESHOLD_` halves the cost. That is the program's choice of allocator, so `wire`
has no pool of its own.

## Not done

- Frames aren't interleaved: a small call waits for a large one ahead of it on its connection.
  `Network::separate` is the remedy.
- A server bounds the bytes of calls, but only the number of replies.
- The counters are computed from each frame's length. A test holds them equal to what a relay sees,
  but a frame that is cut short isn't counted as received.
