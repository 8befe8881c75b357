# doubt-1: a rebuild took what the nodes couldn't read for absent

**Found by** an independent test of the store's [doubts](../doubts.md).

**Seen.** The nodes started for a rebuild while all but their identity files gave zeros. It exited with 0 and no flag, and every blob and name since the backup was 404.

**Cause.** A node counted as salvaging only until it had searched once what it had set aside. And the record of edits left out, without a word, whatever couldn't be read.

**Fix.** A node also counts as salvaging, and so against f, while a file or the end of a segment that it has set aside gives only zeros or errors, or its newest edits do.
Not for all that is set aside: after a power cut most nodes have a torn write, and a rebuild must go on.

**Tests.** `a_store_that_cannot_read_what_it_has_set_aside_is_still_salvaging`, `pages_that_all_give_zeros_or_errors_do_not_pass_for_none`.

**Cost.** A node whose log has really been zeroed counts against f in a rebuild.

**Left.** Other bytes than zeros, and faults in only some blocks, were [last-2](last-2.md).
