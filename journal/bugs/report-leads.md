# The leads that the tests of reports left

**Found by** independent tests of the store and of the promises' wording, by reading.

| lead | outcome |
| --- | --- |
| With several clusters, `ShardtideLedgerAway` stays silent for one whose coordinators have all stopped | Fixed: it also fires for a cluster that has gateways and no coordinator. `deploy/alerts.test.yml` has the case. |
| A pass misses a sliver that another reader doubts during its read, and `last_checked` advances | The pass now looks at what is lacking after each read too. No test reaches that moment. |
| `status` names only the first 16 lost stripes | It became [leads-6](leads-6.md). |
| A round whose reads were refused resets `ShardtideScrubOverdue` | It became [scrub-age](scrub-age.md). |
| A scrub's record outlives a swap of the node's directory | It became [swapped](swapped.md). |
| "Can unplug" doesn't count nodes that a rebuild has left out | The ledger doesn't know their machines. While a rebuild has given up blobs whose fragments are kept, `status` offers nothing to unplug. |
