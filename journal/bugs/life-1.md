# life-1: `restore A B C` stopped at its first error, and the others were deleted

**Found by** an independent test of a blob's life.

**Seen.** With the blobs' nodes away, A was held in spite of its 503. B and C were never sent, and their grace ended.

**Cause.** `restore`, `rm`, `stat` and `put` returned at the first error.

**Fix.** Each tries every argument, reports each failure, and exits with the worst code: 75, then 1, then 3. The first three work on 16 at a time.
`put` spends its time for retries once, and after three files in a row have been put off it names the rest of that folder as not tried.

**Test.** `a_command_tries_all_its_arguments_and_exits_with_the_worst_code`.

**Cost.** In an outage a command with many arguments takes longer to fail.
