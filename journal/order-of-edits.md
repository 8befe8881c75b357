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
