# ledger-5: at 40 PB, new holders' lookups in the ledger could make a change late

**Fixed.**

**How it showed.** By arithmetic; the late change was not run. Replacing 200 of 2,000 nodes takes 4.9 × 10¹¹ lookups, which is 1.07 million a second for a bound of 5.25 days. Three coordinators
gave 2.0 to 2.6 million with the rows in memory, and 0.9 million from the disk.

**Cause.** A new holder asked the ledger for the root and lengths of every stripe that it lacked, to copy it or to rebuild it.

**Fix.** It asks the volume's other holders, 32 extents to a call ([`describe.rs`](../../crates/node/src/heal/describe.rs)). The ledger gets what they haven't described within a second,
missed uploads, and the pages of a repair that has got nowhere for 3 s.

| who describes | |
| --- | --- |
| the previous holder, with the slivers | No use to a rebuild, and up to f leavers may crash. A wrong root on it would be copied unnoticed. |
| the previous holder, beforehand | The same, and a seek more for each extent on the disk that limits the change. |
| **the holders that stay** | Each extent costs one of about 950 a seek, or at worst one for each of the volume's 50 newcomers: 0.05 for each extent that it holds. |

A node gives slivers only under the root that it is asked for. So a wrong root ([recovery-4b](recovery-4b.md)) is taken only if the describer and the source have the same one.
If only one has, nothing comes, and after 3 s the ledger settles it. A node whose roots are unchecked since a rebuild describes nothing.

**Tests.** `a_successor_that_copies_needs_no_lookup_in_the_ledger` and `a_successor_that_rebuilds_needs_no_lookup_in_the_ledger`, which fail without the fix. `the_ledger_is_asked_only_about_what_peers_leave`,
`no_node_describes_what_is_copied_from_it` and `a_successor_takes_no_wrong_root_from_its_source_or_from_any_other_node` guard it. It has not been run at the archive's size.

**Cost.** A new call, `DescribeHeld`. A handoff now troubles the holders that stay, with about 50 bytes for each stripe. A frozen one delays a page by a second.

**An independent check** found one gap, and closed it. A node learns of a rebuild from its first heartbeat's answer, and between joining and that it described unchecked roots.
Now it refuses: `a_node_describes_nothing_until_it_knows_whether_its_roots_need_a_check`. The tests that refuse all lookups show that none is needed, and the unit test that none is made, so together they are as strict as the count was.
By reading only: a describer's seeks go round its disk's scheduler. And where every blob is small a page has 64 calls, so one frozen describer delayed nearly every page by 1 s until it counted as dead.
Now one that is too late is asked no more in that pass (`a_describer_that_is_too_late_is_asked_no_more`), which leaves its share to the other holders.
