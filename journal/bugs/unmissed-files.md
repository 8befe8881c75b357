# unmissed-files: a running node never missed its keys or its record of edits

Broken promise. It was reported as disks-3. In 0.3.0. **Found by** an independent test.

**How it showed.** `keys-N` and `edits-N` were removed from one running node after another, with a full margin. The ledger was then lost, and no secret opened the data key.

**Cause.** The spot checks went by the index, which has neither kind of file.

**Fix.** The store [remembers their lengths](../../crates/store/src/data_dir/lengths.rs), and each spot check compares them. So does each write to the record, which would otherwise make the file anew, with a hole. The node then stores the keys again, or reads its record and fetches what that lacks. Meanwhile its slices of the first volume count against f.

**Test.** `a_running_node_fetches_its_keys_and_edits_again_when_their_files_have_gone`.

**Cost.** One `stat` in each spot check for every 8 MB of the record.

**What is left.** Rot within those files is still found only by a change, or by the record's weekly reading. `fsck` doesn't read them.
