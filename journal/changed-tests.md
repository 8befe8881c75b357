# Tests that were changed with the first fixes after 0.3.0

A test that asserted a bug, or an answer that a fix has changed, was replaced, and a second reader then compared the two. These were judged weaker, and have yet to be made as strict. All others were as strict or stricter, or were tightened at once.

| test | what it no longer checks |
| --- | --- |
| `two_ledgers::after_any_edits…` | Its forks are all attested, so the merge that remains for unattested ones has no random test. `only_stronger` has no direct one |
| `late_rows::what_became_of_each…`, `a_backup_from_between_the_two_rebuilds…` | An edit that builds on a late row. Their late rows are now dead, so the second probably checks nothing |
| `holds::a_stale_copys_hold_of_a_purged_blob…` | A hold that is not the ledger's own |
| `test_order.py`: `retried` | It allows two refusals, where the design needs one |
| `test_order.py`: `…costs_no_copy…`, `test_nor_after_an_upload…` | A slow clock's edit of another's key |
| `test_order.py`: `…another_machine…` | It passes if its put is refused |
| `lead_model.py` | Its six older flaws are planted only in 0.3.0's steps |
| `no_edit_at_either_site_is_undone_without_versioning` | Editors whose clocks are ten minutes behind a site's |

The first whole run after the fixes failed 15 of 3,468 tests. Twelve compared stored events without two new fields. One was a loss in the mirror, and one [a slow failure](bugs/doomed-reread.md). The last, `retries.py`, expected no put to be refused. One that a copy has passed now gets 400, so the test allows just that, and demands that it has no effect.
