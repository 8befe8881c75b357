# A change on full processors

At 4,000 uploads a minute [a change built a backlog](what-a-change-waits-for.md#at-4000-a-minute) on one machine, and on 500 [its new machines were full and late](what-a-change-waits-for.md#on-500-machines).
We broke a loop that multiplied a full machine's work, and spread the rest more evenly.

**The bar of twice the calm's p99 is still missed by far, and no pace can meet it.** The change needs about 180 CPU s, and its bound leaves about 110 that can be spared.

## The loop

A sum failed, so its pass began again, and asked both ends of every moving shard what they had. After three such rounds it asked all the volume's nodes. The new machines served those queries, so more sums failed there.

- **A pass that starts over [keeps its answers](../crates/node/src/heal/answers.rs),** for the 30 s that it would have gone by them anyway. It asks again only its own leaver, the survivor that failed, and the holders of that sum's terms.
  Answers go at a switch, when a node comes back, after a failed decode, and after a pass that ran its course. No stripe is called lost on them, and a full disk uses none.
- **With under a tenth of its processors idle, a node looks for a slow peer only once a call has taken 20 s,** and goes round a leaver only if that trickles.

Both hold only in volumes of 256 nodes or more. In smaller ones a query of all is cheap, and a failure names no suspects.

| weighed | why not |
| --- | --- |
| Never calling a peer slow from a full machine | If editors keep it full, one stuck helper would hold it up for ever |
| Telling by how long repair's own threads wait for a processor | A node that only waits for a slow peer still wakes for its timers, and so looks starved too. That is by reasoning |
| Keeping answers after every pass | A pass that waits for others' copies would not see them arrive |

In a test, three failing passes that each ask 324 nodes now ask at most 12 of them twice. **The gain was not measured on a fleet:** on one machine only about 20 passes start over, so that can't show it.

## An even pace

[The one function](../crates/node/src/pacing/speed.rs) now knows two shapes of work. It used to put everything off to its place in the spread.

| | before | now, while editors are served |
| --- | --- | --- |
| the spread | 20 ms a holder, within half of the bound | the same; on busy processors 32 ms, within three fifths |
| reading back | began anywhere in the spread and went at the full rate, so the fleet's load peaked in the middle | begins early, and pauses so as to end with the spread or its spare time |
| the record of edits | began within 11.5 s, since a node didn't know how long it is | a heartbeat tells it, so a short record has the whole spread, but for 23 s before the bound |
| copying | by volume, within the spare time | the same. Slowed further, it would pass for a slow leaver |
| a failed shard's repair | not paced | the same |

A fleet of 20 nodes has a spread of under a second, so nothing changes there.

### Measured

fleet-rush by [the profile's script](what-a-change-waits-for.md#method), on two idle machines of 32 cores. The program was 0d8fdf19 with these changes, and switches for them. Every run is here, in its order.
Times are uploads' p50; p99 in ms. The change's seconds are until the load checker went on, some 3 s after its end. Its bound was 43 to 45 s.

| machine | | calm | change | its s | reading back at its peak, cores |
| --- | --- | --- | --- | --- | --- |
| A | a spread of 32 s; the machine's first run | 1,687; 4,247 | 26,837; 60,023 | 78 | 4.8 |
| A | the old pace | 176; 344 | 1,343; 5,544 | 40 | 2.8 |
| A | a spread of 32 s | 185; 368 | 938; 4,138 | 40 | 2.3 |
| B | that, with cached reads; its first whole run | 172; 505 | 22,500; 82,063 | unfinished at 90 | 5.0 |
| B | a spread of 32 s | 168; 455 | 1,834; 11,941 | **53** | 2.3 |

So the gain is within what runs differ by, and **one change was late.** Its repair had ended at 24 s, and only the coordinators were busy from then on. We take it that they had a queue for the record of edits, whose last
holder began at 32 s. And a holder that begins later has more rows to fetch. So [that spread](patches/wider-spread.patch) lost. The one in the program gives the record 20 s of this bound, and was not itself timed here.

Two ways to spare the first run failed: writing 64 GB to memory beforehand, and a run that was ended before its change.

## Why no pace is enough

The third run's CPU s beyond the calm's, and when they fall:

| | CPU s | seconds | what may move it |
| --- | --- | --- | --- |
| sums, copies and their 31,000 dials: on the old nodes; the new | 61; 25 | 2 to 20 | Copies must end 19.5 s before the bound, for a crash to be noticed. A failed shard's sums go at once |
| coordinators | 54 | 0 to 34 | Half is the decoder, a byte at a time |
| reading back | 36 | 2 to 22 | It must end 17 s before the bound, to leave a scan for helping |

The calm leaves 4 or 5 cores idle. We had thought that the work could go over 35 s, but the time that is kept for f crashes leaves 24, and there it needs 7 cores.
The peak, of 6 to 7 cores in seconds 6 to 12, is the sums for the crashed leavers' shards.

**The backlog also begins before any of that.** Uploads that began in the change's first 2 s took nine times the calm's time, while repair had under one core.

The profile of repair is flat. Handshakes' arithmetic is about 8 s, and copying from the kernel in reading back 5. Most of the rest is wakings: a small sum wakes each of five helpers' threads three times.

[Answering those fetches from the page cache](patches/cached-repair-reads.patch) would spare two of the three. The threads for such reads took 12 CPU s, so that is about the most that it can gain, with as much again for their callers' wakings.
Its one run was a machine's first, and says nothing. It also moves reads from under the disk's watchdog, so it stays a patch until it is measured.

## Not run

`busy-change`, its pinned form and `gray-failures` need a quiet machine, and had none. Three runs of `gray-failures` at a load of up to 1,000, without these changes, all failed: uploads timed out even before the first fault.
Nothing here is aimed at [C5](bugs/C5.md)'s narrow link, and that bug stays open.
