# One call for a file

**The problem.** After the fixes of [undo-13](bugs/undo-13.md) and [audit-2](bugs/audit-2.md), independent tests found four more ways in which `put` took effect twice: [tally-1](bugs/tally-1.md), [tally-6](bugs/tally-6.md), [tally-7](bugs/tally-7.md) and [front-6](bugs/front-6.md).
A call's ID and its first stamp belonged to a request. But a file can be saved by its bytes, by its parts or by its ID, and when one way is refused the command takes another. That was a new call, which outranked every edit since the first.
Reading found a fifth: once three files had failed, `Batch` dropped the work on each argument that was under way, and began it again.

**The options.** The first three were argued, and not built.

| option | what is wrong with it |
| --- | --- |
| Have the gateway look for an earlier try before each refusal | That was undo-13's fix. Every refusal has to remember it, and it does nothing after an hour or a rebuild. |
| Keep the stamp of the first try that got no answer | If a gateway dies while anybody else edits the key, the upload fails, though it never took effect. |
| Renew the stamp only for a retry of the very same request | The ledger notes refusals, and those overtake an old stamp. So the file's own refused retry would keep it out. |
| **One ID and one first stamp for the file, and a ledger that knows the call in any form** | It takes a change to the ledger too. |

**How it works.**

- `Gateway::send` marks every edit with its [`Tries`](../crates/shardtide/src/tries.rs), so no caller can forget to. An `Upload` can only be made with one `Tries` for all its requests.
- A try is in doubt from when it is sent, unless it gets 403, 404, 409 or 410. From half an hour after the first such try, or after a rebuild, all later ones have its stamp. A refusal then ends the file with exit code 1.
- A later try gets the first outcome if a request with its ID and token has given the same blob to the same key. That uses undo-13's note, so nothing new is stored. It leaves out signed S3 requests, which never change their form.
- A hold's call no longer includes its upload. No earlier command gave a hold an ID, so none of their notes is orphaned in an upgrade.
- `Batch` lets an argument's work run to its end.

`mirror` plans again from both clusters after a refusal, and its edits have the stamp from before it read them. `rm`, `restore` and `undelete` send each request once.

**Copies.** A proxy or Chromium may send one request twice ([tally-5](bugs/tally-5.md), [front-9](bugs/front-9.md)). The console's commands had no ID, so such a copy could undo a later command.
The ledger [disputes](bugs/order-6.md) a second request with the number 1, since forked processes of an SDK draw the same IDs. Our own clients never do, so they count from 2. An unsigned request with the ID and the number of one that
has succeeded gets its answer. A signed one, as the page's are, gets 503, and its retry gets the answer. A new header would say this more plainly, but it needs a new field in every edit, which release 0.2.0 would drop.

**The cost.** It was not timed.

- A write through the HTTP API reads one more note, among its prefetches. A hold or a command writes one more.
- A file fails if one of its last requests got no answer, and it then had to send parts for over half an hour. The next run resumes it.
- The page's first try passes for a retry. So if its key is taken after the page has looked, it is refused only once its bytes have been sent.
- In an outage, an argument that is under way uses all its `--retry-for`.
- A coordinator of release 0.2.0 doesn't know a call in another form. So tally-1, and front-6 for a large file, remain until all have been upgraded.
