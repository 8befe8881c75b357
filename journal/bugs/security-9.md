# security-9: every local user could read the files

**How it showed.** Any user of a machine could read a node's files, with blobs' plain bytes, and an SQLite ledger.

**Cause.** The roles took whatever umask they were started with.

**Fix.** The roles and `ledger rebuild` set a umask of 077. At its start a node also closes its data directory to others, and a coordinator an SQLite ledger, which covers what an
older version made.

**Test.** `other_users_can_read_neither_a_nodes_files_nor_the_ledger_even_if_they_once_could`.

**Cost.** A backup of an SQLite ledger has to run as the coordinator's user, or as root.

**An independent check** tried files that an older version had left, and found that they stayed open to their group, which users often share. They are now
closed to it too, as new ones are, and the test asks for that.
