# Who says what the date is

A gateway took the middle one of three dates: its own, a coordinator's and the nodes'. A machine with a gateway and a coordinator had two of those votes, and a gateway that had just started believed the coordinator alone.
Events had the coordinator's own date. An independent test made six bugs of that: [tokens-1](bugs/tokens-1.md), [2](bugs/tokens-2.md), [10](bugs/tokens-10.md), [11](bugs/tokens-11.md), [16](bugs/tokens-16.md) and [17](bugs/tokens-17.md).

## The vote

A gateway reads every coordinator's clock each second, and every node's with the probes for readiness. For any date, [the machines vote](../crates/client/src/time/date_vote.rs) on whether it has come, and on whether it has yet to pass.
A side counts as the fewest machines that its addresses allow, where a name goes by [the IP address that it has led to](bugs/vote-2.md). It needs more than the other side, and a gateway or a coordinator among them. That gives an earliest and a latest date, which are the same unless:

- the gateway and all its coordinators differ from most machines with nodes, or
- there is a tie, as between two machines.

The first is either one wrong machine, or nodes that share a wrong time server. The gateway sees the same in both, so each use takes the side on which a mistake does less harm.

| use | date, while in doubt |
| --- | --- |
| expiry of a token, link or form; a signature's age | the latest |
| the end of a lock; forgetting a token | the earliest |
| a new lock or expiry | refused, if the two are over a minute apart. An expiry also takes [enough nodes](bugs/vote-4.md) |
| events, removals, and the "now" of `--since` | the side that the client's clock is on, or else most machines' |
| `Last-Modified` | the same, but without a client's clock the nodes put it only back: a key's dates never go back |
| `/readyz` | fails only for a gateway whose own clock is outvoted |

A client's clock is its signature's date, or the header `Shardtide-Date`. A link's date [counts only for the later side](bugs/vote-5.md). It only chooses a side, and never for an expiry or a lock.

A gateway tells a coordinator whose clock is outvoted, so that lifecycle rules' removals and fixity's dates are right too. Graces, leases and rules keep the ledger's clock. [Pauses](pause-vote.md) are found by comparing each clock with its own past, in the same module.

## When one machine will do

An expiry takes the dates of two machines with nodes, since one may be the gateway's own. So does ruling out a pause. The exception is a machine that holds n − f shards of every volume: with the others down the cluster is within f, and has to work.
Before the first committee, it is one that has all the nodes. Forgetting a token can wait, so for that the machine must hold every shard. For a read, [any second clock will do](bugs/deep-3b.md).

| one machine will do if | why not |
| --- | --- |
| it has most of the nodes | It was built. Such a machine may hold only f shards: [deep-2](bugs/deep-2.md), [deep-3](bugs/deep-3.md) |
| it holds n − 2f shards, as a read takes | where n is 3f + 1, that is a third of them |
| no other holds a shard | the loss of one small machine would stop every link and expiring token, and every second edit of a key |

## Options

| option | why not |
| --- | --- |
| most machines decide, nodes or not | nodes that share a wrong clock could lock objects for ten years ([order-4](bugs/order-4.md)) |
| always the latest date | one fast machine would end every token |
| the nodes' middle date against the gateway and the coordinator in use, with the gateway breaking ties | It was drafted. Of two machines, the gateway's decided alone. And a second coordinator, which settles most cases, had no vote |
| group the clocks that agree, and take the largest group | a tolerance of a minute revives a token for that long, and one of seconds finds no group among scattered clocks |
| send a boot ID | the processes of a test would all be one machine |
| a vote in each coordinator, on dates in heartbeats | a second copy of the vote, and nothing in a cluster that is being upgraded |
| refuse all requests until nodes have been heard | `status` and revocations must work with no node up |

Only the third was written, and none was timed.

## Cost

One small call a second from each gateway to each coordinator, and a second while a clock is wrong. A gateway walks the fleet once a second to count, and a request takes a mutex to read the result.
A request that finds too few dates, as just after a start, waits for one round of calls to up to nine machines. No other has a new round trip.

`Order` and `ListEvents` have new fields, and `ReportClocks` is a new call. A coordinator of 0.2.0 ignores the fields and isn't sent the call, so it dates events as it did, and refuses no lock.

## What is left

By reading:

- In doubt, a client on the wrong machine sides with it, and so do its events and objects. With a second coordinator elsewhere there is no doubt.
- Another machine whose nodes have several IP addresses has a vote for each. So has a host whose containers have.
- A machine with n − f shards goes by its own clock while no other answers.
- In doubt, an upload that shows no clock gets the earlier date.
- A stepped node's vote takes up to 10 s to change. A coordinator goes by its own clock for its first second, and while no gateway runs.
- With too few nodes up, an operator's token expires by the clocks that are. It can then give commands and read through the HTTP API, but edit no object or hold.
- The access log, backups' names and S3's 15 minutes for a signature go by the machine's own clock.

## A doubt in release 0.3

- Checking the date takes nodes on two machines. A machine that holds n − f shards or more has to work without the others, and goes by its own clock while they are down.
- The date is in doubt if a gateway and all its coordinators differ from most machines with nodes, or if the machines are tied.
- While the doubt is over a minute, `status` says so. Through that gateway, a write that would get a retention gets 503, and so does `token create --expires`. Tokens and links expire by the later date, and locks end by the earlier. Objects and events get the date that the client's clock is nearer to, and a plain HTTP client can send its own as `Shardtide-Date`.
- With too few nodes up to check the date, `token create --expires` is refused too. Links, forms and tokens that have an expiry then get 503, though an operator's or an admin's still gives commands. While one machine's nodes are up, links and tokens still read if the gateway or a coordinator runs on another machine.
