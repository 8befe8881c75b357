# cli-18 to 22: five ways in which a command's success could mislead

**Found by** independent tests of the clients and connectors, and of the order of edits, mostly by reading.

| ID | how it showed | cause | fix | cost |
| --- | --- | --- | --- | --- |
| cli-18 | `put -r a b` exited with 0 without card b, if another with the same names took its place before its turn | Only names were listed at the start | So are each file's inode, size and dates. One that differs at its turn is saved, and `put` fails and names it | One more `open` of each file. One that is still being written when `put` begins makes it fail |
| cli-19 | `all = true` or `holder` in a `--config` file, meant for `ls`, had an admin's `rm` drop others' holds | Each key counts for every command that has such a flag | `rm` takes those two only from the command line, and exits with 2 otherwise | That file can't serve a plain `rm` |
| cli-20 | `put` and `token create` exited with 0 if the pipe for their answers had closed, though a blob's ID may be the only way to it | A closed pipe was taken for a `head` that had seen enough | They exit with 1. `put` still saves the rest | `put -r` into `head` may exit with 1 |
| cli-21, editor-6 | A `get` that was cut after its last byte, behind a proxy that sends chunks, threw the whole away | It asked for an empty range, and got 416 | It asks for no more once what it has hashes to the ID | None |
| cli-22 | `stat $id && rm $file` deleted the last copy of a lost blob | `stat` [said `LOST`](cli-16.md), and exited with 0 | It shows the same, and exits with 75, also if it can't tell | A gateway of d0dc5ecb never can |

**Tests.** `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out` (18 and 20), `rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says`, `get_keeps_a_blob_whose_answer_was_cut_after_its_last_byte`, and `a_blob_that_status_names_as_lost_does_not_pass_for_saved`.
