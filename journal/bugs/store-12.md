# store-12: an index that was lost under a running node was forgotten one file at a time

**Seen.** `a_lost_index_costs_no_space` failed in five runs of six on a busy disk. The node's log grew by 6 to 10%, where 5% is allowed, and it made 200 to 500 commits to forget what it had lost.
On f9ad484 two such runs gave 3 and 5%.

**Cause.** A reader that met a missing file told the audit of that one only, and had its slivers forgotten in a commit that keeps a block of the log. Those commits made checkpoints due, and checkpoints went before the audit.

**Fix.** One missing slice file has every length checked, and the audit goes before a checkpoint unless that is overdue. It now takes 5 to 11 commits.

**Test.** That test, unchanged. Six runs at once gave 1 to 5.2%, so **it can still fail on a busy disk.** What is left comes with an extra checkpoint, and is not traced.

**Cost.** The writer looks at the size of every file when it first hears of a missing one.

Eight more at once all passed, at under 4%. **An independent check,** by reading, found no lost data. If a step of the audit keeps failing under steady uploads, checkpoints wait until they are overdue, and puts then wait for them.
