# Tests that were changed

A test that fails may be replaced only if it was wrong, and only by one as strict. These verdicts are from an independent review. It read the changes, and did not run the tests.

| test | wrong before? | as strict now? |
| --- | --- | --- |
| The simulator's [judge of turns](../crates/simulator/src/turns.rs) ([turn-flush](bugs/turn-flush.md)) | Yes. A node flushes its log before its turn, so the rot may be gone unseen. The page traces only one of the three seeds that failed. | Nearly. The seeds are the same, and a sliver that is still rotten counts as before. But the exemption trusts the store's own counter, and isn't limited to a hard disk's log. A node that mended rot without counting or reporting it would now pass. |
| [late_heartbeats.rs](../crates/coordinator/tests/decisions/late_heartbeats.rs) | It became wrong when silent nodes began to count against f. Its other nodes were silent, so its margin depended on its speed. | Yes. It still demands margins of exactly 2, 1 and 2, and only the one node's heartbeat differs between them. |
| The assertion on `may_have_retried` in [tries.rs](../crates/coordinator/src/tries.rs) | It fitted the old rule, which was the bug: a late try with the same value was carried out. | Yes. It demands one answer for each of the same cases. The comparison of values has moved to `EditNotes`, so this test no longer covers that. |
| [stored/check.py](../crates/shardtide/tests/stored/check.py) | It became wrong when the answer gained S3's `TransitionDefaultMinimumObjectSize`, which 0.2.0 left out. | Yes. It still compares everything, and demands S3's default in the new field. |
| The stamp in [undelete.py](../crates/shardtide/tests/s3/undelete.py) | Yes. It assumed that `/v1/since` has only one field. | Yes. It sends the same stamp, and no assertion has changed. |
| The link to a listing in [versioning.py](../crates/shardtide/tests/s3/versioning.py) | Yes, in its setup. It left the signature to boto3's default, version 2, which can't cover a listing's parameters. | Yes. Its subject is the order of versions and markers, and that assertion is the same. |
| The model in [histories.rs](../crates/ledger/tests/histories.rs) | Yes. It demanded the draft after a purge ([back-1](bugs/back-1.md)), and a value that the key didn't have at `--since` ([back-3](bugs/back-3.md)). | As exact, with the same seeds, but less independent: its new rules restate the code's. The new test of every order of a purge has answers of its own, which makes up for some of that. The model lacks the limit of a minute, and nothing in the file crosses it. It also now demands back-1's cost: if a token withdraws a bad upload and at once removes the master, the bad upload comes back. There the old model was right. |
| `Browser::click` in the [harness](../crates/shardtide/tests/cluster/harness/browser.rs) | It became wrong when the pages began to ignore a second click on one spot. Its clicks stand for deliberate ones. | Yes in its assertions. But moving the pointer first hides a guard that ignores too much. Only [clicks.rs](../crates/shardtide/tests/cluster/editors_page/clicks.rs) and other users of `click_at` can see that. |

After this review, the exemption in the judge of turns was limited to hard disks.
