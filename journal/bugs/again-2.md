# again-2: nodes that retired under 6b9345b got shards again in a rebuild

**Found by** an independent test of the fix of [upgrading-9](upgrading-9.md).

**Seen.** As there, but 6b9345b writes no memo. The rebuild said nothing, and erasing those nodes lost the archive.

**Cause.** A retired node that still has its released copies can't be told from a leaver that is half way through a handoff, or from its own successor. The disks are the same, and only the lost ledger knew. The rebuild took them all for members.

**Fix.** It doesn't guess. If no node has a memo, the backup has missed a switch, and two listed nodes have copies of one slice, it refuses until `--retired` names those that had retired, or is `none`.
A node with no sliver counts as retired. So does one that has no share in a backup of the last epoch, and one with no memo whose slices the others' memos give to other nodes, as when it was switched off before the upgrade.

A first fix only said to erase no node until `status` offered it anew.

**Tests.** `with_no_memos_the_operator_must_say_which_of_two_holders_had_retired`, `one_with_no_memo_whose_slice_is_in_anothers_gets_none`, `nor_with_one_that_retired_before_there_were_memos`.
[The script](../../tests/regression/upgrading/nodes-that-retired-under-6b9345b-get-shards-again-in-a-rebuild.py) [now follows](../patches/again-2.patch) that refusal's advice.

**Cost.** A flag, for a cluster whose ledger is lost before it has run a later version.
