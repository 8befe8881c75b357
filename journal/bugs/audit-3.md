# audit-3: `undelete`, run again, exits with 0 for an edit that no node has

**Fixed. Found by** an independent check of recorded histories, on 6417779f. a807bacb has it too.

**How it shows.** So many nodes fail their writes, or are full, that they can't store an edit. `undelete` exits with 75, though the ledger has committed it. Run again, as the manual says, it prints "There is nothing to bring back" and exits with 0, and the master can be read.
If the ledger is then lost or restored before the nodes can write again, the rebuild reports no missing edit, and the key is deleted again. So is a bucket that had been brought back.
A third run would mend that, within the grace, but nothing says that one is needed.

It takes a fault far beyond f, and then the loss of the ledger. Nine other kinds of edit got 503 or 75 again when they were repeated, and `settings` warned.

**The promise.** Promise 23: a rebuild recovers every edit "that was acknowledged". undelete.md: "If it is interrupted, run it again".

**Cause.** With an empty plan, `Command::run` (`shardtide/src/undelete.rs`) exits with 0 on the strength of a listing. Since [commit-7](commit-7.md) a listing has the nodes store what it shows, but `ask_with_marks` (`client/src/ask.rs`) answers all the same if they can't, so that reads go on.

**Fix.** A page of hidden versions is given only once the nodes have every edit so far. So is the answer to `PUT /v1/buckets/{bucket}`, with which each round of a mirror begins.

**Cost.** A call to a coordinator for each of those, and a round of marks if an edit is unsaved. While the nodes couldn't store it, the listing got 503. That caused [tally-8](tally-8.md), so it now has a flag instead.

**The editors' page** didn't read that flag. It showed the refusal, and then a list of deleted files without the file. That list now says that the latest changes are not saved, which takes one more request.

**Left.** The command of 0.2.0 doesn't read the flag. A gateway could only refuse it the listing, which is tally-8 again. That release is [no longer supported](../dropping-0.2.0.md).

**Tests.** `the_list_of_deleted_files_does_not_pass_for_final_while_edits_are_unsaved`, and [undelete-run-again-exits-0-for-an-edit-that-no-node-has.py](../../tests/regression/versions/undelete-run-again-exits-0-for-an-edit-that-no-node-has.py).
