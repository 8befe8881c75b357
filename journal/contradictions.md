# Where the documents of 0.2.0 disagreed

An independent reading of a807bacb found 31 contradictions, and three groups of limits that had left the manual. A test that worked by the manual found eight things that mislead. The numbers are theirs.

**The verdicts are a model's, and every one rests on reading alone.** Nothing was run for them. Those marked † were checked in the code. The others rest on the documents, `tests/promises.toml` and [the table of bugs](bugs/README.md).

G7 is promise 7 of [guarantees.md](../docs/guarantees.md), and T7 its exact claims in [promises.toml](../tests/promises.toml).

- **Gone:** an earlier change had ended the disagreement.
- **Reworded:** a document was wrong or incomplete, and was changed.
- **Product:** the product is at fault. The promise stays, and the bug is a [known issue](../README.md#known-issues).
- **Agree:** both statements are true.

## Contradictions

| | one says; another says | verdict |
| --- | --- | --- |
| 3.1 | `--finish` is refused while an older process runs; it misses a gateway that has just started | **Gone,** by the README, which no longer lists upgrade-table and finish-race. |
| 3.2 | A rolling restart fails no request; the package's gave reads 503 | **Gone.** Reads wait out a switchover, and G18 covers the ledger's machines if the primary is handed over first. |
| 3.3 | A change refuses no upload; uploads stall and give up | **Product:** [C5](bugs/C5.md). |
| 3.4 | `status` and `fsck` are true, and nodes heal; three known issues deny it | **Product:** [store-11](bugs/store-11.md) and [A6](bugs/A6.md). The third, [ruin-4](bugs/ruin-4.md), is fixed. |
| 3.5 | Turns risk 4 in 100,000; T14 has a loss that begins with 4% | **Reworded.** They are different events, and guarantees.md now gives both. |
| 3.6 | A begun transfer finishes, and each token keeps a share; it fails after 60 s, and one token can hold every connection | **Gone** for tokens, which now share connections. overload.md now has the 60 s. |
| 3.7 | A gateway keeps to `--memory`; large answers and one stripe lie outside it | **Product:** stress-8b. One stripe is the least with which it can save, and T16 has both limits. |
| 3.8 | s3.md has three exceptions to "undoes no later request"; T20 has two more | **Product:** a machine with n − f shards that is paused with its clocks, and a [reused call ID](bugs/keys-1.md). s3.md is **reworded** to point to them. |
| 3.9 | Events outlast rebuilds; with no backup only 30 days do | **Product:** old-backup. events.md is **reworded** to name `--abandon-edits` too. |
| 3.10 | Every write leaves an event; parts leave none, and `by` can be null | **Agree.** A part changes no object, and its completion has an event. The join secret's writes have events, and no token to name. |
| 3.11 | No command removes a compliance lock; a rebuild that lacks edits does | **Product:** old-backup. versioning.md now points to that beside the promise. |
| 3.12 | With Object Lock nobody can remove a version; the example sets governance | **Reworded.** versioning.md tells the two modes apart, as S3 does. |
| 3.13 | `longest-lock` is the longest lock; an earlier default outlasts it | **Reworded** †: the flag's help says what versioning.md does. |
| 3.14 | A rebuild stops until a loss is accepted; with no backup it went on | **Gone.** A cluster older than the nodes' record needs `--abandon-edits`. |
| 3.15 | A rebuild works with f shards missing; it can be refused | **Product:** [recovery-2d](bugs/recovery-2d.md) and [blank-1b](bugs/blank-1.md). |
| 3.16 | A ledger that has gone back deletes nothing; "stop the coordinators, so that nodes delete nothing" | **Agree,** in part. G22 is about the time after it is noticed, and T22's `delete-after` about a ledger that goes back unannounced. ledger.md now gives that deadline. |
| 3.17 | Clocks need not agree; fast ones get writes refused after a rebuild, and locks go by dates | **Product:** [fourth-3b](bugs/fourth-3b.md). **Gone** for dates, which the machines now [vote on](date-vote.md). |
| 3.18 | A shard that comes back still counts; the margin recovers | **Reworded.** operating.md says that the margin recovers, and guarantees.md that `status` shows the present. The margin's promise is the stronger, and stays. |
| 3.19 | Healthy nodes are not replaced; cut-off and rebooting ones are | **Agree.** The terms count a node that is cut off or silent as failed, and G13 gives the time. |
| 3.20 | G17 names racks, and G18 excluded the ledger; T17 and T18 don't | **Gone** for G18. **Product** for G17: racks-full. T17 keeps the stronger claim, and G17's condition [is to go with that bug](loosened-tests.md). |
| 3.21 | A handoff keeps within 10% of its plan; it didn't | **Gone:** [stress-7](bugs/stress-7.md) is fixed. |
| 3.22 | Deletes go on when disks are full; a full node can't delete, and edits get 503 | **Product:** [D10](bugs/D10.md) and [full-delete](bugs/full-delete.md). |
| 3.23 | The known issues are the open bugs; two were missing from one list or the other | **Gone.** The README lists tools-1, and stress-7 is fixed. But see 3.8. |
| 3.24 | A mirror is "in step"; it still shows deleted objects | **Reworded.** moving.md says what that means without `--delete`. |
| 3.25 | A scoped token gets 403 outside its scopes; it learns that bytes are stored there | **Product:** [scopes-1](bugs/scopes-1.md). |
| 3.26 | A revocation takes seconds; not on a gateway that is cut off, or a ledger that has gone back | **Reworded** for the gateway, which can hear nothing: security.md has T24's condition. **Product** for the ledger: [recovery-8b](bugs/recovery-8b.md). |
| 3.27 | No condition on a date passes for another value; two values can share a date | **Agree.** A shared date [proves nothing](s3.md#finer-points-in-release-02) for either value, which is why the ETag serves better. |
| 3.28 | s3fs and s3cmd are tested on their defaults; they need settings | **Reworded** in s3.md. |
| 3.29 | Keep an editor on one gateway; keep each upload on one | **Reworded:** the changelog says "each upload". |
| 3.30 | A hard disk may hold 12 TB; its bound, 5.8 days, is over three quarters of a week | **Reworded.** operating.md says that disks which can't spare the rate get a longer bound. |
| 3.31 | The grid is the default; the table for 40 PB is Red Stuff's | **Reworded.** sizing.md says so, and gives the grid's space. Nobody has worked out its other rows. |

## What misled

| | it said or did | verdict |
| --- | --- | --- |
| 1 | Editors trust the authority by two variables; neither works for rclone | **Reworded.** deploying.md gives `--ca-cert`, as that test found. |
| 2 | "An IP address always works"; not with a packed certificate | **Reworded** in s3.md. |
| 3 | Remove a dead disk's line from `DATA/mounts`; its node then restarts without end | **Reworded** †. deploying.md says to let it wait. |
| 4 | Each role has a port for metrics; the commands of "Without systemd" open none | **Reworded** †. deploying.md names `--metrics`. |
| 5 | `events --after "$cursor"` fails when there is no cursor yet | **Reworded** †. events.md says to leave it out at first. |
| 6 | `mirror` needs the second site's authority, which wasn't named | **Reworded** †. moving.md names `SHARDTIDE_TO_CA_FILE`. |
| 7 | `fsck` of a prefix with no keys exited with 0 | **Gone.** By operating.md it exits with 3. |
| 8 | Each `fleet env` makes another admin's token, which doesn't see the last one's blobs | **Reworded.** deploying.md says to keep the token, and why. |

## Limits that had left the manual

| | the limit | verdict |
| --- | --- | --- |
| 2.23 | A rebuild can miss an ended secret, and believes the listed nodes. A node with no coordinator serves no peer † | **Reworded.** All three are back in security.md. |
| 2.24 | After a rebuild a blob on under n − f shards gets 503 for its certificate. `--abandon-volumes` can delete an unreadable stripe at once † | **Reworded.** Both are back in ledger.md. |
| 2.25 | A repeated completion gets the same answer for 31 days. Unsigned `x-amz-` headers are refused | **Reworded** †. Both are back in s3.md. |
