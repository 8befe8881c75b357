# cli-3: `put -r` printed one file's ID beside another file's path

**Found by** an independent test of the command line.

**Seen.** `take 1`, `take 1 ` and `take 1\nold` were all listed as `take 1`.

**Cause.** Every line of output lost its trailing white space, and paths were not escaped.

**Fix.** Only line breaks are trimmed. A path is escaped as by `b3sum`, and a byte that is not UTF-8 as `\xNN`, with `path_bytes` in JSON. A terminal gets no control codes.

**Test.** `put_lists_every_name_exactly_and_takes_no_file_for_standard_input`.

**Cost.** A line whose path has a backslash now begins with one, as `b3sum`'s does.
