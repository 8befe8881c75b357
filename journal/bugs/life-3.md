# life-3: coordinators whose uptimes differed made SQLite's clock run fast

**Found by** an independent test of a blob's life.

**How it showed.** Two coordinators shared an SQLite ledger, one of them in a time namespace. A grace of ten minutes was over in 9 s, and the blob was deleted.

**Cause.** Each transaction moved the ledger's clock on by its caller's uptime less the last caller's, up to a second. So every turn from the one that was behind to the one that was ahead gained a whole second.
Dead-after, sessions and the record of edits go by the same clock.

**Fix.** No two processes' clocks are compared. Each connection remembers how far the ledger's clock was ahead of its own at its last transaction, and moves it on only as far as keeps that offset, and still by a second at most.

**Test.** `coordinators_whose_uptimes_differ_do_not_make_the_clock_run_fast`. `the_clock_stands_still_while_the_ledger_is_down` faked an hour's outage by changing a row, which no longer moves SQLite's clock. It now also waits, and asserts the same.

**Cost.** On SQLite a connection's first transaction gains no time, where it gained up to a second.
