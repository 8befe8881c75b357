# back-3: `undelete --since` gives what the key didn't have then

**Found by** an independent test of the fixes to `undelete`. **Fixed.** Release 0.2.0 has it too.

**How it showed.** A mistaken `undelete` puts a draft over a master, and somebody deletes the draft. `undelete --since`, with a time before both, restores the draft and exits with 0. It does print a hint about `--undo`.

**The promise.** [`--since 1h` gives the one that the key had an hour ago](../../docs/undelete.md#which-version-comes-back).

**Cause.** `Selection::rank` (protocol/src/catalog/undelete.rs) leaves out every spell that an undelete ended, so a later value wins.

**Fix.** With `--since`, a spell that an undelete ended counts if it was current at that time, and the key has since been deleted or put.

**Test.** `a_key_gets_the_value_that_it_had_before_the_selected_edits`, and the model of random histories.

**Cost.** None. Until the upgrade is finished, a later put can't be told from the undelete's work, so only a deletion counts.

**Script.** [undelete-since-gives-what-the-key-did-not-have-then.py](../../tests/regression/versions/undelete-since-gives-what-the-key-did-not-have-then.py).
