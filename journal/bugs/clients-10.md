# clients-10: `stat` showed 100 of a blob's names as if they were all

**Found by** an independent test of the clients.

**How it showed.** Put the same bytes under 150 keys. `stat` prints 100 names, and no word of more.

**Cause,** as the code then was. crates/ledger/src/holds.rs, `references`, stops at `SHOWN`, and crates/shardtide/src/holds.rs, `describe`, doesn't say so.

**The same mistake.** Holds, and what `rm` and `restore` print.

**Fix.** A blob's references have `more_holds` and `more_names`. `stat`, `rm`, `restore`, the console and a rebuild say so. A rebuild's lists of missing nodes and of gaps in the record end with their number too.

**Test.** `a_list_of_names_that_is_cut_says_so`, and `scripts/repros clients-10`.

**Cost.** Two fields.
