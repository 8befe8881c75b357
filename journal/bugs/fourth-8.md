# fourth-8: a second rebuild retired the nodes that had turned up, and filled the rest

**Found by** an independent test of the fix of [third-4](third-4.md), which caused it.

**Seen.** The nodes have the join secret. Seven of ten were away for a rebuild, and turned up. The operator rebuilt with them from the latest backup, and not from [the same one](../../docs/ledger.md).
It named the seven as retired, and copied their data to the other three, which were then full. Uploads got 503 until `retire --undo` and a change. Nothing was lost.
An independent test of the operator's tools found the same for nodes with secrets of their own, once 256 newer ones had ended (keeper-4).

**Cause.** A node that the backup doesn't have was presumed to have retired, however many there were.

**Fix.** If those that have data outnumber the nodes that would stay, or would leave them 80% full, the rebuild refuses, and asks for `--retired`. Only `none` in that list ends the guess, since the flag may be there for another question.

**Test.** `the_operator_is_asked_if_most_nodes_may_have_retired_or_the_others_would_be_full`, and `scripts/repros fourth-8 keeper-4`, which now follow the refusal's advice ([one patch](../patches/fourth-8.patch), [the other](../patches/keeper-4.patch)).

**Cost.** One more run, with a flag. Below those limits a wrong guess still costs copying, and `retire --undo`.
