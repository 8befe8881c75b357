# words-9: `stat` and `fsck --findings` cut their lists of names without saying so (open)

**Found by** an independent test of the promises' wording.

**It takes.** Plain use: a blob with over 4 names, or over 100 names or holds.

**Trigger.** Copy an object to 120 keys. Stop a node, and run `fsck s3://reels/2026/`, which has the last of them.

**Seen.** The finding has four names, none of which is under the prefix that was checked. `stat` shows 100. Neither says that there are more, though other lists of these commands end with "and N more".

**Cause.** crates/ledger/src/fscks.rs, `names_of`, and holds.rs, `Txn::references`, have a `LIMIT`, and their answers no count. A job over a prefix has the key, and doesn't keep it.

**Why it is open.** No fix has been tried yet. Suggested, from reading: fetch one more, and say so. Put the key that was checked first.

**Test.** `scripts/repros words-9` runs [its script](../../repros/words/stat-and-findings-cut-their-lists-without-saying-so.py), which is expected to show the bug.
