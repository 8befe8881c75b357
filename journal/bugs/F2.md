# F2, D7 and the trust model: what a token may do

**No promise is broken.** These are the roles as designed. The brief asks for none, and the documents at 6b9345b promised that "a token can do only what its role allows".
[security.md](../../docs/security.md#what-each-credential-can-do) now states each plainly.

| | why it is no bug |
| --- | --- |
| F2: any `write` token deletes or overwrites any name or bucket, any `read` token reads everything, and an admin can set the grace to 0 | That is what those roles allow. A blob that somebody else holds stays, and the admin's command is logged. |
| F2: a writer who knows an ID can undo `rm --all` within the grace | A deleted blob was promised to be restorable for that long. A writer who has the bytes can upload them again at any time. |
| F2: no log has every request | None was promised. operating.md gave the setting that adds one. |
| D7: one token can hold all of a gateway's connections, or its memory for XML | Since fixed: see [D7](D7.md) and [tokens-8](tokens-8.md). A revocation now [ends all that a token has open](security-3.md). |
| D7: one token's `/health` calls slowed uploads 8 to 28 times | No upload failed, and no speed was promised. A gateway now runs 16 such checks at once. That hasn't been measured again. |
| D7: thousands of dials a second delay everybody | A stated condition of the promise, to be filtered in the network. |
| A version 2 link to a listing doesn't sign its `prefix` | That is version 2's design, on S3 too. Its signer could list the whole bucket. |
| The fixity CSV gives a key such as `=1+1` as it is | It is data for programs, and must name the key exactly. |

**An independent check** read these against the brief and the promises of 6b9345b, and agrees. It ran nothing.

## `rm --all` can be undone by any writer (open)

No fix was built. Refusing the restore alone gains nothing: a blob in its grace can be read by its ID, and uploaded again. Barring both is a takedown, with a new table, and would stop the holder of an irreplaceable file from undoing an admin's mistake, against promise 19.

**Test.** `no_writer_undoes_an_admins_rm_of_all_holds`, which is expected to fail.
