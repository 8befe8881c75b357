# ledger-5: at 40 PB, new holders' lookups in the ledger can make a change late

**Open.**

**How it shows.** By arithmetic; the late change was not run. Replacing 200 of 2,000 nodes takes 4.9 × 10¹¹ lookups, which is 1.07 million a second for a bound of 5.25 days. Three coordinators
gave 2.0 to 2.6 million with the rows in memory, and 0.9 million from the disk. Uploads went on.

**Cause.** A new holder looks up every stripe that it lacks (`Pass::pages`), even to copy it, and the bound has no time for that.

**A fix to try.** Let a copy name stripes by number, and have the previous holder send their descriptions, which its store has. Then only rebuilds ask the ledger.

**Test.** `a_successor_that_copies_looks_no_stripe_up_in_the_ledger`. It shows the cause.
