# The redesigns on separate machines

## The questions

| | question | why not on one machine | the smallest cluster that can |
| --- | --- | --- | --- |
| a | Do [flowing uploads](flowing-uploads.md), the [keys](encryption.md) and [catching up](catching-up.md) keep every confirmed upload through a power cut of all? Do uploads go on through silent machines, [also beyond f](outages.md), and a lost primary? | A killed process leaves its unsynced writes in the page cache, and no peer is silent behind a real network | Twelve storage machines, so that one is within f and two are not. Three for the ledger, one gateway, and one for the load |
| b | On 500 machines 8a78b3d5 [missed the bars at the peak](where-time-goes.md) by two tails: gateways that refused uploads, and new machines that rebuilt. Have the redesigns cured those, and where does the time go now? | There every node is slow for the same reason, and none is slower than the rest | The same 500, for two changes, and only once a has passed |

## a. Power cuts and silence

**No confirmed upload was lost or failed.** cc34f8d3 ran on 17 VMs, with 36 nodes, by [the earlier method](separate-machines.md#method) but with the default `auto-epoch`. The load was 800 to 1,600 uploads a minute of up to 16 MB, and twice as many reads. Each row is one try. It took 9 core-hours.

| fault | for | slowest upload | slowest other request |
| --- | --- | --- | --- |
| one machine is silent, with 83 shards | 15 s | 0.6 s, as in the calm | 0.7 s |
| two are, which is beyond f | 25 s | 4.5 s, with no retry | **10.6 s, for an ID that doesn't exist.** Reads of blobs took 1.6 s |
| the ledger's primary is silent | 30 s | 8.0 s, with no retry | 7.9 s |
| a power cut to all but the load | 4 s | 20.7 s | 19.3 s |
| to the storage machines | 3 s | 9.3 s | 6.5 s |
| to the ledger's, and 3 s later the storage machines, while the gateway ran | 6 s | 22.4 s | 22.8 s |
| to all, 14 s into a change | 4 s | 14.7 s | 12.5 s. The change took 104 s of its 241 |

The three records, of 33,133 operations, had no wrong answer, and `fsck` was clean after each. The first missed its bar of 10 s three times, by the lookups in bold: a 404 needs a hearing, which must reach all but f of the shards whose nodes aren't known to be dead (`mark_tally`). So beyond f it waits for `dead-after`, by design.

**With no ledger.** We cut all under 3,000 uploads a minute, erased the three copies of the ledger, their backups and the gateway's folder, and rebuilt from the nodes and the join secret. It asked for `--abandon-fragments`, for 8 stripes. We cut the power again as soon as it had ended.
The old token worked, and all 6,288 uploads that had been confirmed by then were decrypted and hashed right.

## b. A change on 500 machines

**The redesigns have not cured it, and this fleet did worse than 8a78b3d5's did.** At 400 uploads a minute the ratio was 2.1. At 4,000 uploads collapsed even before the switch, while the gateways were half idle and the ledger's primary was full. No answer was wrong.

38fdf67a, one run of each, by [the same method and limits](where-time-goes.md#method). We asked for 500 machines, to compare with that table: 412 had the 2,000 nodes, and 32 new ones came in each change. Of the 160 leavers 30 were cut off 4 to 24 s after the first switch, and 30 destroyed about 20 s after the second.
The machines were not those of the earlier table, whose figures are in brackets. It took 226 core-hours.

| | 400 uploads a minute | 4,000 a minute |
| --- | --- | --- |
| stored on a node | 38 MB (37) | 156 MB (97) |
| **The change** | 92 s (86) | **not finished at 212 s** (nor at 210) |
| its bound; the limit at the repair rate; the hardware's | 185; 70; 1.6 s | 187; 70; 6.9 s |
| **Healing,** on 32 new machines: half; 90%; the last | 73; 75; 87 s | **none had finished** (30 of 40 had, by 74 s) |
| up to the 90%: computing; sending; on disk; stolen; waiting | 10; 14; 2; 8; 67% | 32; 42; 0; 22; 3% |
| waiting for | the repair rate, which they kept to for 86% of that time | nothing: they were full |
| why the last were last | slower machines: 47% and 28% of the last two was stolen | all were. Each had about 680 MB to get on one core, beside the uploads, and one logged 645 times that it went round a slow peer |
| **Reading back,** on about 380 machines: half; 90%; the last | 85; 89; 91 s | 82; 98; **over 212 s** |
| up to the 90%: computing; sending; on disk; stolen; waiting | 5; 9; 2; 7; 77% | 26; 36; 4; 12; 23% |
| why the last were last | no reason: one sample | slower machines. The last five were never idle, with 24 to 31% stolen |
| **An upload,** calm: p50; p99 | 434; 1,869 ms (452; 1,519) | 2.4; **73 s** (1.0; 5.7) |
| in the change | 689; 3,584 ms (621; 1,815) | **60; 93 s** (1.6; 30) |
| the ratio of the p99s, by `fleet-trial` | **2.06** (1.19) | none that means anything |
| the limit, for the median blob; for the p99 | 62; 435 ms | the same |
| uploads that gave up | none of 1,013 | **7,134 of 20,861** (493) |
| gateways in the change: computing; sending; stolen; waiting | 2; 5; 5; 88% | 16; 16; 14; 46%, and 9% for the load |
| the primary's four cores: busy; stolen | 1.0 to 2.3; 0.4 to 2.4 | 2.0 to 2.3 and 1.2 to 2.0 in the calm; then 3.0 and 0.4 |
| why the slowest were slowest | the 20 s round the switch. The primary's machine was full then, and no other | **waiting for the ledger.** See below |

The earlier figures at the peak leave out three gateways that had over 45% stolen, and these leave out none. But five of these gateways with at most 5% stolen had p99s of 50 to 69 s in the calm, and six others had 2.5 to 3.7 s.

### What it shows

1. **The ledger is the limit, on a machine of which half is stolen.** Stripes flowed, and the answers came 12 to 60 s later. The refusals said "too many uploads for the ledger", where they had said "for the network to the nodes". Clients then timed out and sent all again.
   [The waits](bugs/peak-ledger.md) look like a queue for its lock. On one machine PostgreSQL is no round trip away, and the benchmarks use SQLite, so nothing there had shown it.
2. **Scattering successors works.** At the usual rate all new machines ended within 14 s of each other, and no stripe was decoded. At the peak it made them all late, where it had been a quarter of them, but each also had twice the earlier work for its one core.
3. **Coordinators sent up to 43 MB/s** to nodes, most likely the record of edits.

### Our mistakes

- The peak's load began while the first run was still reading its blobs back, and its `fsck` ran on into the second's calm. That cost the first run 14 of its 15 stalls of over 5 s. The other was an upload of 5.2 s at the switch.
- Starting the newcomers and planning took 47 s at the peak, and the nodes filled meanwhile, so the repair rate was 2.3 MB/s, where it had been about 1.4. That makes the two changes hard to compare.
- We gave the machines back before the second run had read everything back, so **that run doesn't show that nothing was lost.** The first read back all 2,085.
