# key-files: a node wrote over files of keys that it couldn't read, and drained its reserve

**Found by** an independent reading of 0.3.0.

**How it showed.** Three leads, from reading. If both files of keys made no sense for a moment, `merge_keys` wrote the ledger's ring over them, and a ledger that has gone back may lack a key. On a disk with no free inode it spent the whole reserve, which the writer never took back. And `Summarize` ignored what its read found, so an `fsck` could pass with an extent's parity unchecked.

**Cause.** Unreadable was taken for empty, against rule 7. `merge_keys` spent from a `Reserve` of its own, with no limit. An extent that lacked a sliver was left out of the summaries in silence.

**Fix.** If neither file is sound, both are set aside as `keys-2` and so on, and are read with the others from then on. The reserve has one account, and the keys take at most what two files can need. A node refuses to summarize if a sliver fails that it had held, so the job counts it as silent.

**Cost.** Two small files stay each time. After 127 times a node stores no more keys.

**Test.** `files_that_make_no_sense_for_a_moment_lose_no_key_to_an_older_ring`, `keys_take_no_more_of_the_reserve_than_they_need_and_it_is_filled_again` and `a_read_that_fails_now_is_not_left_out_in_silence`.
