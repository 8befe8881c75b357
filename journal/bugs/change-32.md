# change-32: a leaver that restarted with less in its log didn't count against f

**How it showed.** An independent check read it, and a test bore it out. A leaver on a hard disk has its newest uploads only in `wal-N`. It restarted in mid-handoff with that file rotten, cut short or missing.
`status` counted its shards as sound until the successor came to those stripes, which can be days later. It is a gap in [E1](E1.md).

**Cause.** Replay drops what it can't read, the node compares no kept slice with the live set, and the successor surveyed its previous holders only once.

**Fix.** A successor surveys them again whenever one has restarted, and is behind for what nobody offers. An ordinary restart loses nothing, so it changes no margin.
The store can't tell by itself: a rotten last commit looks like a torn one, a missing end leaves no sign, and restarts leave gaps in the log's numbers.

**Test.** `a_leaver_that_restarts_without_its_newest_uploads_counts_against_f`.

**Cost.** A number in each heartbeat response, and inventory queries after such a restart. It shows about 5 s after the leaver has joined, as a missed upload does, and `status` names the successor.
