# The order of edits

**The invariant.** A request that may be an earlier try of a call that has been answered changes nothing, and no request is confirmed by an answer that may be another's and is no longer true.
Whatever can't be shown to keep it gets 503, which promises nothing.

A server never knows that a client has gone. It has three kinds of evidence, and one excuse:

| evidence | decided by | it covers |
| --- | --- | --- |
| the subject was edited after the request was last known to be wanted | [`Order`](../crates/client/src/order.rs) | all that is held up once a gateway's machine has it, and every command wherever it is held up |
| its ID has been seen | [`Tries::judge`](../crates/coordinator/src/tries.rs), a pure function with a table for its test | an AWS SDK's tries, in any order and at any speed |
| a like request was signed no earlier, and came over 2 s sooner | `Alike`, in the same file | every other client that signs in a header |
| *the excuse:* the subjects are as such a request has left them, and this one would give them the same value | `Left` | a retry with its first try's signature; a proxy's copy |

Most bugs of this rule were one of two mistakes.

- **Likeness was too narrow,** so a retry that differed in something left no trace: its ID ([keys-2](bugs/keys-2.md)), upload ([gate-1](bugs/gate-1.md)), bytes ([gate-11](bugs/gate-11.md)), metadata or other keys ([tries-5](bugs/tries-5.md)).
  Now it is derived from the edit's subjects, for each one, and an edit adds only a size.
- **The excuse was too wide,** since its hash left something out: a refusal ([twice-2](bugs/twice-2.md)), metadata ([twice-3](bugs/twice-3.md)), a part's bytes ([tries-1](bugs/tries-1.md)). And there were two excuses, of which one had no value at all ([tries-2](bugs/tries-2.md)).
  Now there is one, over all that an edit stores.

## Answers that change nothing

A third mistake gave fifteen more bugs: the ledger noted only what changed a value, and each edit listed for itself what it undid. Now:

- `About::content` has no default, so every call with an ID is noted, and so is a refusal that ends it.
- `Subjects::replace` says once what a put, a delete or an `undelete` undoes. A removal by ID has its version's note.
- A try that is excused gets its answer from what the key has, and is not carried out. A stored answer would not do: a client may regroup a batch, and a bucket's default lock may have changed. No call with an ID is given [another's version](bugs/r2-again-4.md).
- A gateway's refusal is an edit, `RefuseWrite`, and so is a skipped file's `ConfirmObject`. Neither changes the catalog.

| design for a refusal | why not |
| --- | --- |
| read the body, and let the ledger refuse | a master would be sent only to get 412 |
| count it as an edit of the key, as 0.2.0 did for the ledger's own | a client that polls starves every edit that has no leeway (tokens-4) |
| give a proxy's copy the stored refusal | it may be a forked process's new call, and the refusal false by then. It gets a refusal only where the ledger can see beforehand that one is due, and otherwise 503 |
| let an edit pass a 412 from its first seconds | a delete whose gateway died at once could come a minute later, and still pass |

None of those was built. A refused write is noted for its call and its token, and a 412 for its key. The last two stop only an edit that has itself been on its way for 3.2 s, or across a stall.

**The upgrade.** Notes are stored under hashes of `edited`, `undone` and `content`, so those are as they were, and the new subjects have lists of their own. `Left` takes a new subject in only if that has a note.
Then two releases disagree about the excuse, which costs a 503 and never a second effect. The new edits, and a copy's check of its source, wait for version 12.

**The cost.** A put reads five more notes, or six with an ID, in the round trip that it already had, and with an ID writes one more. A delete reads four more for each key. A refusal by a gateway takes a transaction.

## Why not refuse every old signature?

The first fix did, if the key had been edited since. That also stopped a request whose client had given up with no like retry, as when `aws s3 cp draft` is interrupted and `aws s3 cp master` follows.
But it locked slow clocks out ([detour-2](bugs/detour-2.md)). No rule has both, since the gateways get the same bytes at the same times in these two runs:

1. A machine signs a put at 12:00, and it is held up. A master is put at 12:01. The first put arrives at 12:05.
2. A master is put at 12:01. At 12:05 a machine whose clock is five minutes slow, as S3 allows, sends a put.

The second must be carried out. The first may be: its call was never answered, so it can take effect at any time, as it can in S3. These were weighed:

- *Any later-signed edit with the same token counts as like.* That is simpler, and is detour-2 for every team that shares a key. It also refuses a long upload whenever a short one passes it.
- *Refuse an old signature once, and let its retry through.* A client that gives up has usually sent several tries, which are held up together, and urllib3 signs them all alike. So the second would pass, and nothing more could be promised.
- *Tell machines apart by their address or `User-Agent`.* Behind a balancer, or in a render farm, they are all one.

[detour-3](bugs/detour-3.md#what-no-server-can-tell) has the other runs that no server can tell apart.

These were looked at again, and stay. In each, two runs send the same bytes at the same times, and need opposite outcomes.

| issue | the run that needs the other outcome |
| --- | --- |
| [late-call](bugs/late-call.md) | a slow clock's put. An offset that is measured for each token is wrong for a team that shares one, and unknown for a token's first request |
| [shared-token](bugs/shared-token.md): the slower of two clocks gets 503 for a like request | a first try that was held up for as long as that clock is slow |
| [late-1](bugs/late-1.md) | a first try whose retry was encrypted anew, so other bytes prove nothing ([gate-11](bugs/gate-11.md)) |
| [tools-11](bugs/tools-11.md), [fourth-1b](bugs/fourth-1b.md), [order-6](bugs/order-6.md) | a new call, as their pages say |

Uploads that overlap have [a page of their own](overlapping-uploads.md). `order_of_edits::known_bugs` has tests for late-call, shared-token and last-second, which are expected to fail.

## When the ledger's clock stands still

That clock gains a second at most from one transaction to the next, so that an outage kills no node and ends no grace or lease. It puts edits in order, but it can't say how far apart they were.
Two things asked it that ([stall-1](bugs/stall-1.md)): the leeway, by which an edit may pass those of the next moments, and a gateway's search for a pause of its machine.

| design | why not |
| --- | --- |
| a step that is longer than every leeway | liveness, graces and leases rest on the step. And a stall may move the clock by nothing: a paused machine's clock may stand still, and a standby's may be behind |
| a second clock in the ledger, with no limit on its step | it has the same blind spots, takes a migration, and any step of the server's clock would pass for a pause of every gateway |
| the coordinator notes each stall, and no leeway reaches across one | a coordinator that is paused with its clock, and with SQLite, sees none |
| no leeway | a far writer of a busy key starves ([clients-1](bugs/clients-1.md)), and a slow upload is overtaken by its own client's last edit |
| every stall counts as a pause of every gateway | each slow commit would take all of them out of their balancer for 3 s |

None of those was built. **The later edit brings the evidence,** since its gateway ran all the while. It says since when it has seen the ledger's clock stay within a second of its own ([`LedgerClock`](../crates/client/src/time/ledger_clock.rs)).
The ledger notes that time for each subject, and a leeway that begins no later doesn't pass the edit. So an edit that is passed had its last byte within the leeway and one second, in real time, of the other's stamp.
A leeway is also cut to end 7 s after its request's last byte, which with that second makes the 8 s for which a client waits. The size of the ledger's step appears nowhere in this.

A gateway whose clocks stood still knew its pause by a leap of the ledger's time. A stamp now says when its coordinator last saw a stall. If that is since the gateway's last stamp, or the stall still lasts, a leap of the coordinator's date counts too, in either direction.
At other times it doesn't, or coordinators whose dates differ would keep a gateway paused.

That was not enough: a coordinator on the gateway's machine stands still with it ([stall-2](bugs/stall-2.md)). And if the ledger's database is there too, no stamp shows even a stall ([stall-3](bugs/stall-3.md)). Only the nodes' clocks have run.

| design | why not |
| --- | --- |
| every edit waits for the nodes' dates | a round trip and up to nine calls more for each upload. They can't go beside the stamp, since the pause may come between the two |
| the coordinator passes on a stall that a later edit's gateway has seen | free, but the later edit may come through the paused gateway too |
| nodes send their dates unasked | after the pause those race with the request |

None of those was built. A stamp counts as [checked](../crates/client/src/time/node_clock.rs) once nodes that were asked after it came have answered, and most of three dates haven't leapt. A gateway checks one every second.
An edit says that it has been on its way since the last checked stamp, so it costs nothing unless its subject has been edited since. Then the ledger refuses it, and it has its next stamp checked.
What was read around a pause goes by the last stamp that was checked before it, with no leeway, since a later edit through a paused gateway may have noted no stall.

## No proof, no leeway

That left [stall-4](bugs/stall-4.md): the later edit came through a second gateway on the paused machine, which had no reason to ask the nodes. All four bugs had one shape. An edit could be passed *unless* somebody had noticed that a clock stood still.
Now it can be passed *only if* its gateway had the nodes check a stamp after the request came, and has seen every clock run since before the leeway began. Any other edit is a barrier, which compares no durations.
That time is a field of the subject's own note, so the separate notes of stalls are gone. So is the leeway of a request that has waited for over 8 s: its gateway adds the second itself, and only if it has seen every clock run meanwhile.

A far writer doesn't starve, since a busy key has few barriers. A gateway checks every edit of what it has edited in the last 2 s, and the ledger refuses an unchecked edit if the key has been edited since that gateway's last check.
So there is at most one barrier for each gateway in 2 s, and none from a gateway that writes the key all the time.

Without a clock the ledger can't tell an edit that is a moment late from one that is a minute late. So with no leeway at all, somebody has to give way:

| design | why not |
| --- | --- |
| an edit that has been overtaken reserves its key, and later requests wait | It needs no clock for safety. But every writer of a busy key then goes at the pace of the farthest, and a gateway that dies blocks the key until its reservation ends |
| an overtaken put counts as made just before the one that overtook it | That one may have had a condition, or have been refused. And the put would be confirmed with no version for `undelete` |

Neither was built then. The second [has been since](overlapping-uploads.md), where the later write had no condition.

[short-pauses](bugs/short-pauses.md) was left then, and [pause-vote](pause-vote.md) has what came after.
