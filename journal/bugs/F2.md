# F2, D7 and the trust model: what a token may do

**No promise is broken.** These are the roles as designed. The brief asks for none, and the documents at 6b9345b promised that "a token can do only what its role allows".
[security.md](../../docs/security.md#what-each-credential-can-do) now states each plainly.

| | why it is no bug |
| --- | --- |
| F2: any `write` token deletes or overwrites any name or bucket, any `read` token reads everything, and an admin can set the grace to 0 | That is what those roles allow. A blob that somebody else holds stays, and the admin's command is logged. |
| F2: a writer who knows an ID can undo `rm --all` within the grace | Since fixed: see below. |
| F2: no log has every request | None was promised. operating.md gave the setting that adds one. |
| D7: one token can hold all of a gateway's connections, or its memory for XML | Since fixed: see [D7](D7.md) and [tokens-8](tokens-8.md). A revocation now [ends all that a token has open](security-3.md). |
| D7: one token's `/health` calls slowed uploads 8 to 28 times | No upload failed, and no speed was promised. A gateway now runs 16 such checks at once. That hasn't been measured again. |
| D7: thousands of dials a second delay everybody | A stated condition of the promise, to be filtered in the network. |
| A version 2 link to a listing doesn't sign its `prefix` | That is version 2's design, on S3 too. Its signer could list the whole bucket. |
| The fixity CSV gives a key such as `=1+1` as it is | It is data for programs, and must name the key exactly. |

**An independent check** read these against the brief and the promises of 6b9345b, and agrees. It ran nothing.

## `rm --all` could be undone by any writer (fixed)

**How it showed.** An admin takes a leaked file down with `rm --all`. The event names its ID, and any writer could `restore` it, name it, undelete it, or read it and upload it again.

**Why it stayed open.** Refusing the restore alone gains nothing, and barring both seemed to break promise 19. It doesn't, as long as an admin can still undo it.

**Fix.** If `rm --all` leaves a blob with no reference, the table `takedowns` has it until it gets another. Other tokens are told that it has been deleted, which every client already handles: `put` then sends the bytes.
The row is written where the outcome is applied, so a rebuild replays it. A lookup brings it in the query that already asks about the grace. It takes version 13.

| also considered | why not |
| --- | --- |
| have the lookup deny the blob to everybody | `fsck`, and an upload's check of the old copy, use the same lookup |
| an error of its own | every client would have to learn to send the bytes after it |
| note when the grace began, and never clear the row | it saves a statement for each new reference, but one replay gives several graces the same time |

**Cost.** One delete from a nearly empty table for each new reference, in the same round trip. A holder can no longer undo an admin's mistaken `rm --all`, and has to ask an admin.

**What no server could do.** Whoever has read the bytes can upload them again. A list of banned IDs would be passed by changing one byte.

**Left.** A rebuild that held every blob ended the takedown, until [suspect-7](suspect-7.md) was fixed. One with no backup and no snapshot replays only recent edits.

**Test.** `no_writer_undoes_an_admins_rm_of_all_holds`.
