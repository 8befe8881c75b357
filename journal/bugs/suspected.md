# Suspected, and not shown

A reading of the latest fixes found this. It has not been reproduced, so it has no test.

| where | what may happen | a fix to try |
| --- | --- | --- |
| [recovery-6d](recovery-6d.md) | A put is confirmed and lost by the ledger between a conditional edit's round and its commit. That edit gets 503, and stands after the rebuild. | Record conditions, and judge them in the replay |
