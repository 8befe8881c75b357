# E2b: a successor with a disk that is seconds old passes for sound for a few seconds

**Open.** It is what remains of [E2](E2.md). No blob rests on it: nothing is released until the successor has everything.

**Seen.** By reading. In mid-handoff a successor restarts on a copy of its disk that has the newest mark, and lacks an upload. It counts against f until its first report,
and again once it has for 5 s known that no previous holder has that upload. In between the margin is too high, where the guarantees say "from when it joins".

**Cause.** Its first report says only that it is unready, as any successor is. A node's live set doesn't say in which epoch a stripe was certified, so it has to ask the previous holders.

**Why it stays.** Counting every restarted successor until it has healed would close it. But after a power cut the margin would then be negative, and `maintenance` refused, for the rest of a change that may take days.
A fix would hold back a successor's first report until it has surveyed the previous holders, and count what that finds at once. That has not been built.

**Test.** `a_successor_that_starts_without_an_upload_of_its_own_tenure_is_behind_at_once`, which is expected to fail.
