# outside-3: `put a b` exited with 0 though `a` grew while `b` was being saved

**Found by** the outside tester.

**Seen.** The added bytes were never saved. `put - b < a` did the same.

**Cause.** Only `put -r` looked at its files again at the end. The plain form was other code.

**Fix.** One function, in [`put.rs`](../../crates/shardtide/src/transfer/put.rs), does every form. After the last upload it reads each file again ([cli-7](cli-7.md)), and then lists and stamps them all again.

**Test.** `put_and_get_believe_neither_dates_nor_their_temporary_files`.

**Cost.** As for cli-7.
