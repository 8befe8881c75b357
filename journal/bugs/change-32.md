# change-32: a leaver that restarted with less in its log didn't count against f

**How it showed.** An independent check read it, and a test bore it out. A leaver on a hard disk has its newest uploads only in `wal-N`. It restarted in mid-handoff with that file rotten, cut short or missing.
`status` counted its shards as sound until the successor came to those stripes, which can be days later. It is a gap in [E1](E1.md).

**Cause.** Replay drops what it can't read, the node compares no kept slice with the live set, and the successor surveyed its previous holders only once.

**Fix.** A successor surveys them again whenever one has restarted, and is behind for what nobody offers. An ordinary restart loses nothing, so it changes no margin.
The store can't tell by itself: a rotten last commit looks like a torn one, a missing end leaves no sign, and restarts leave gaps in the log's numbers.

**Test.** `a_leaver_that_restarts_without_its_newest_uploads_counts_against_f`.

**Cost.** A number in each heartbeat response, and inventory queries after such a restart. It shows about 5 s after the leaver has joined, as a missed upload does, and `status` names the successor.

**An independent check** found that a later survey took the silence of an unreadable previous holder as final. If that came back without a restart, its sound shard counted against f until the handoff came to those stripes.
Now such a survey is repeated once a node is back (`a_previous_holder_that_was_away_during_a_later_survey_is_asked_when_it_is_back`). Also, a release could cancel a restart in the heartbeats' number, which now counts the previous holders too
(`a_restart_of_one_previous_holder_shows_though_another_is_released`).

A later survey waits while a previous holder is silent but readable. That breaks no promise: it answers or gets a diagnosis in the [usual time](../../docs/operating.md#a-sick-node), and then the survey goes on.
If only its successor can't reach it, that one's repair finds no copy, and so it is behind already. A leaver in a crash loop costs one survey at a time in each healing volume, which asks only previous holders and reads no disk.
