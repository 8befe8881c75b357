# The redesigns on separate machines

## The questions

| | question | why not on one machine | the smallest cluster that can |
| --- | --- | --- | --- |
| a | Do [flowing uploads](flowing-uploads.md), the [keys](encryption.md) and [catching up](catching-up.md) keep every confirmed upload through a power cut of all? Do uploads go on through silent machines, [also beyond f](outages.md), and a lost primary? | A killed process leaves its unsynced writes in the page cache, and no peer is silent behind a real network | Twelve storage machines, so that one is within f and two are not. Three for the ledger, one gateway, and one for the load |
| b | On 500 machines 8a78b3d5 [missed the bars at the peak](where-time-goes.md) by two tails: gateways that refused uploads, and new machines that rebuilt. Have the redesigns cured those, and where does the time go now? | There every node is slow for the same reason, and none is slower than the rest | The same 500, for two changes, and only once a has passed |
