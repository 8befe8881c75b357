# The main job after the redesigns

[Flowing uploads](flowing-uploads.md), [pacing](pacing-a-change.md), [admission](slow-is-not-full.md), [forking](cost-of-a-call.md), [read leases](read-leases.md) and [encryption](encryption.md) were built side by side.
These are the first timings. **At the peak the change's p99 fell from 21 s or more to 4 s. The ratio is still 4.6, where the bar is 2, and at the usual rate nothing has been gained.**

Release builds ran in pairs, in turn, three times each, on an otherwise idle machine of 32 cores with disks in memory. Of 2,000 nodes 160 were replaced, and 30 of those crashed. Each pair had a new machine.
The figures are uploads' p50 and p99 in ms, pooled.

## At 4,000 uploads a minute, of 1 to 16 MB

| pair | program | calm | change | ratio | the changes, in s | their bounds |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8a78b3d5* | 564; 2,900 | 2,690; 51,520 | 18 | **66**, 35, 29 | 53, 45, 47 |
| 1 | a3d90465, before the redesigns | 523; 894 | 3,797; 21,375 | 24 | 39, 40, 36 | 47, 46, 46 |
| 2 | that, with a draft of pacing* | 586; 19,707 | 3,673; 59,938 | | 47, 33, 32 | 51, 47, 46 |
| 2 | and drafts of admission and leases | 455; 840 | 1,118; 2,712 | 3.2 | 29, 30, 29 | 45 |
| 3 | 8a78b3d5* | 654; 2,190 | 3,686; 58,102 | 27 | **81**, 31, 35 | 50, 47, 46 |
| 3 | 57fa626b, with everything | 457; 874 | 1,174; 4,013 | **4.6** | 35, 38, 31 | 45, 44, 44 |

**\* The first run on each machine was far worse than the rest, and it always fell to these.** It makes their p99s, so the table flatters the others. In two of the three the host withheld over 150 s of processor time.
We guessed at memory that the host had yet to provide, but filling 80 GB first didn't cure it. Next time, discard a first round. Only those first runs were late or had uploads give up.
The fair comparison is with a3d90465, which never ran first.

## At 400 a minute, of 1 to 64 MB

| program | calm | change | ratio | the changes, in s | their bounds |
| --- | --- | --- | --- | --- | --- |
| 8a78b3d5 | 61; 158 | 87; 292 | 1.85 | 17, 20, 19 | 42, 46, 44 |
| 48a8a57e with pacing, and no encryption | 49; 131 | 64; 322 | **2.5** | 29, 26, 26 | 47, 42, 41 |

Each phase has only 370 to 608 uploads, and each program had one run with 35 to 45 s withheld. Their first runs, which had none, gave 1.84 and 1.55.

## What it says

- A whole run at the peak takes 2,950 to 3,240 CPU seconds, against 3,010 and 3,180 in 8a78b3d5's two sound runs. That is 25 cores on average, with the start. So the calm leaves little idle, and pacing has little to spread the change into. Pacing alone did not cure the backlog.
- The last row is worse than the drafts, though it has forking too. Encryption is the likely cause, since uploads [then hashed twice](hashing-once.md). They were on different machines, so that is a guess.
- No redesign but pacing has been timed by itself. Nor have faults, busy changes, a master, HEAD or the comparison with MinIO, and nothing new has run on separate machines. [where-time-goes](where-time-goes.md) is still of 8a78b3d5.

## After the marks got their own connections

fleet-rush, three runs in turn after a discarded one, pooled. [figures-0.3](figures-0.3.md) has the release's.

| | calm | change | ratio | each run's p99 in the change | the changes, in s, of about 44 |
| --- | --- | --- | --- | --- | --- |
| cc34f8d3 | 461; 828 | 1,234; 6,263 | 7.6 | 7,304; 3,731; 2,821 | 42, 36, 30 |
| db5fdc10 | 139; 302 | 663; 4,852 | 16 | 5,407; 2,985; 2,869 | 30, 26, 26 |

Only the calm clearly gained, so the ratio rose. The longest stall went from 0.75 s to 1.45. The discarded runs had p99s of 102 and 23 s.
