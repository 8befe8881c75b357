# clients-6: `put -r *` saved standard input in place of a file called `-`

**Found by** an independent test of the clients.

**Seen.** It printed the empty blob's ID, and exited with 0.

**Cause.** A path from the walk and an argument were one type, and `-` meant standard input in both.

**Fix.** They are told apart once, in `Input`. With `-r` it is a path. Without, `-` is refused if there is such a file, since `put *` had the same fault.

**Test.** `put_lists_every_name_exactly_and_takes_no_file_for_standard_input`.

**Cost.** In a folder with a file called `-`, standard input is `/dev/stdin`.
