# remnant-1: a few blocks of a flash node's log can stay set aside for good

It is open.

**How it shows.** The store's test `nor_if_they_meet_a_start_or_outlast_one` fails now and then: 7 of 80 runs on 58b70c4d, and 7 of 100 on b7cba580, so it is no new bug.
Of 14 failures that were looked at, all were on flash with `Lie { fails: true, share: 0.5, seed: 21 }`. No sliver is lost.

**What is known.** After the lie has ended, one `Remnant::Blocks` of 20 KB in a kept segment outlasts six searches that were each its last chance. In the runs that pass it goes in the second.
The cause is not known, nor what differs between runs. The store's random salt is a suspect.

**Test.** That test, unchanged. It can't be an expected failure until it fails every time.
