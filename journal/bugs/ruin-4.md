# ruin-4: flash that had lost its log and its slice files, and was over half full, never healed

**Found by** an independent test of the fixes to the store.

**Cause.** Nothing of a `log-N` that was [set aside](../doubts.md) was freed until every entry had been read. The ruined ones could go only with their replacements, and those had no room.

**Fix.** A sliver that has been doubted for `--delete-after`, and whose entry can't be read, holds nothing back.

**Test.** `a_ruined_log_goes_after_the_wait_though_the_entries_are_ruined_too`.

**Cost.** None. Until then the node counts against f, and emptying its directory is quicker.
