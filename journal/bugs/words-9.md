# words-9: `stat` and `fsck --findings` cut their lists of names without saying so

**Found by** an independent test of the promises' wording.

**How it showed.** Copy an object to 120 keys. Stop a node, and run `fsck s3://reels/2026/`, which has the last of them. The finding has four names, none of which is under the prefix that was checked. `stat` shows 100. Neither says that there are more, though other lists of these commands end with "and N more".

**Cause,** as the code then was. crates/ledger/src/fscks.rs, `names_of`, and holds.rs, `Txn::references`, have a `LIMIT`, and their answers no count. A job over a prefix has the key, and doesn't keep it.

**Fix.** For `stat`, that of [clients-10](clients-10.md). A finding begins with the name that was checked, and has `more_names` and `more_nodes`. `--findings` says if the job is unfinished, and how many degraded blobs it doesn't list.

**Test.** `a_list_of_names_that_is_cut_says_so`, and `scripts/repros words-9`.

**Cost.** Two fields.
