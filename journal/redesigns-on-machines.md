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

The three records, of 33,133 operations, had no wrong answer, and `fsck` was clean after each. The first missed its bar of 10 s three times, by the lookups in bold: a 404 needs a hearing, which seems to have waited for `dead-after`.

**With no ledger.** We cut all under 3,000 uploads a minute, erased the three copies of the ledger, their backups and the gateway's folder, and rebuilt from the nodes and the join secret. It asked for `--abandon-fragments`, for 8 stripes. We cut the power again as soon as it had ended.
The old token worked, and all 6,288 uploads that had been confirmed by then were decrypted and hashed right.
