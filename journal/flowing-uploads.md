# Keeping an upload's bytes flowing

## The problem

Each stripe kept its memory until the ledger had certified it, and one stripe's failure ended the request. So the ledger was on the path of every byte.
An independent test had four clients each send 600 MB through the packaged fleet of 8a78b3d5, with a fault halfway. A failover failed a single PUT in two runs of three.
Two minutes without the ledger failed it and the AWS CLI, and `put` sent its file 2.2 times.

It was also the cost. A master of 900 MB made 38 calls to the ledger, and 38,000 to the nodes, which were [about half](cost-of-a-call.md) of its processor time.

## The ledger leaves the stripe's path

A stripe gives back its slot and its bytes once it has n − f acknowledgements. What stays is those, and its ticket, which keeps its extent open.
They go to the ledger with the request's commit or part, or else within 2 s in one call for all of a gateway's uploads. No rule of the ledger changed, and no row.

| choice | | |
| --- | --- | --- |
| who batches | each upload | an editor on 120 Mbit/s cuts a stripe each 1.6 s, so it would save nothing |
| | the session's renewal | no call at all, but a megabyte of acknowledgements could then make a gateway miss its renewal, and lose every upload |
| | **the gateway, in a call of its own** | the ledger's calls go by the gateways, and not by the bytes |
| the commit | takes the stripes from their tasks | a commit that waits would leave them uncertified |
| | **copies their acknowledgements** | both may certify a stripe. The second is a repeat, and one lookup checks all of a call's repeats |
| after a switch | ask those who stay, if they are enough | the stripe would begin with no shard to spare, and be rebuilt |
| | **read it back, and send what has moved** | it costs a read of at most 2 s of uploads, once in each change |
| after a restart | **ask again, and read back only if too few have it** | a round ends at exactly n − f, so any one restart voids a quorum. It must be cheap |

A stripe is read back by the fleet that acknowledged it, since a later one forgets the old holders days before they delete anything.
A request's last stripe keeps its payload if memory is spare, so a small upload reads nothing back.

If so many holders are wiped that nothing can be read back, the upload fails, and no blob is recorded. `three_holders_rejoin` tests that, and restarts with the disks, in the calm and on both sides of a switch whose change is held.

**What it gives up.** If a whole change passes, and its old holders are unplugged, while a gateway holds acknowledgements and hears no coordinator, the upload now fails.
That must fit within the minute after which its session would end anyway.

**Memory.** On 1,000 nodes a stripe's acknowledgements are charged about 120 KB, from a pool of a 74th of `--memory`. So a gateway of 4 GB takes about 10 GB in full stripes through an outage, and then stops reading.
Keeping them encoded would hold four times as many. That was not built.

**The model check** has a gateway that frees, asks again, reads back and copies: 5,988,620 states with two changes, and no counterexample. CI searches it with one.
A holder that acknowledges without looking, a ticket that goes with the bytes, and a new number that keeps the old acknowledgements each lose the stripe.

## Waiting

One rule: a step of an upload whose body has begun is tried again if the session's renewals show that the ledger was away during it. That tells an outage from a refusal with no list of messages.
The edit keeps its key and its order through all those tries. The wait ends when the client hangs up, or after 30 minutes, in case a proxy hides that.

The gateway's patience was not enough, since the clients have their own:

- **The AWS CLI** gives up on an answer after 60 s, and would send its ten parts again: 84 MB, or 14% of the test's file. It skips any number of `100 Continue`, so it gets one each 20 s while the ledger is away.
  Only botocore does, since older Go clients fail on the sixth.
- **A new part** waits 50 s before its body. Refusing it at once would use up the CLI's five tries in seconds, and it sends the body after 1 s whatever it is told.
- **`put`** took 60 s without a byte for a stall. It now asks `/readyz` first. It waits 10 minutes for the ledger, but still only 30 s for a wrong address or a full fleet.
- **The editors' page** never gave up, and is unchanged. It sends its parts again once a minute.

A lease's mark needs the ledger too. It is now stored before a long body, and a new lease no longer holds up the tickets of an old one.

A short body with no name, which came within a second, still gets 503 after 15 s. The gateway can't tell whether it came before the outage without one more call.
If the ledger is back by then, it gets another 15 s. A failover on a busy machine, and then Patroni's choice of a standby, had together outlasted the first in a run of `the_primary_is_killed`.

| MB sent, of 600 | `put` | AWS CLI | rclone | one PUT |
| --- | --- | --- | --- | --- |
| a failover: 8a78b3d5 | 673 | 643 to 685 | 622 | failed, 1,100 |
| now | 601 | 601 | 601 | 601 |
| two minutes without the ledger: 8a78b3d5 | 1,321 | failed, 1,148 | 638 | failed, 1,059 |
| now | 601 | 601 | 601 | 601 |

The single PUT ended 5 s after its link's own time in the failover, and 4 s after the ledger's network came back in the long outage.

**A wrong guess.** We took it that an edit's order was always fixed by its request's last byte. For a caller with no request, it was fixed by the first stamp that came, which after an outage is new.
The test of that history failed at once. Such a stamp is now dated back. No gateway's request could meet it.

## Several stripes to a call

Each stripe is still encoded as soon as it is cut, and has its own round. Only the sending waits: a group's slivers leave as one `Many<Put>` to each holder, which commits them with one sync.
A stripe waits for the next only if all of these hold:

- It is full, and not its request's last.
- Over two stripes are known to follow, and it filled within 1 s. Or else an earlier one is still on its way, and it filled within 250 ms. It waits no longer than that, so a short upload leaves no node idle.
- Another stripe would get a slot and memory at once, which is looked at every 25 ms. A group has at most half of the memory for saving, which is six stripes in a gateway of 4 GB.
- A holder's call stays under 1 MB. On 20 nodes larger calls had gained nothing.

At first every stripe had 250 ms. On a machine with a load of 200 a stripe took 700 ms to fill, so 26 of 38 went alone, just when processors were short.

| a master of 900 MB on 1,000 nodes | calls with slivers | calls to the ledger | CPU s: gateway; nodes; all | load |
| --- | --- | --- | --- | --- |
| before (a3d90465) | 38,000 | 40 | 6.2; 8.0; 15.0 | 360 |
| batches to the ledger, and groups with 250 ms | 29,000 | 10, in 27 s | 6.7; 16.8; 22.5 | 190 |
| groups with 1 s | 9,000 | 3.7 | 5.2; 6.9; 12.3 | 330 |
| the same, with other changes of that day (fa02d9c3) | 8,000 | 4 | 4.7; 5.1; 9.8 | 60 |

These are single runs of lightly optimised builds on a shared machine, so trust the calls. The same download cost 7.3 s in one run and 10.5 in the next.
**The aim was 0.6 of the processor time, and these runs don't show it:** the best is 0.65, and against a busier baseline.

**The floor.** A call costs about 0.2 ms and a megabyte 7 ms, by an independent fit, so with no calls at all the master would take 6.3 s. Groups of six would make 7,000 calls.
Another 1,000 are the commit's audit, which is needed whenever the last stripe overtakes the group before it. Having it wait for that group would save those, for about 2%. That was not tried.

**Not measured:** the ledger's own limit, which was [2,650 stripes a second](benchmarks-ledger.md). A part now takes one decision for two, and a master two or three for 38. But each stripe still has a row until its blob is committed,
and the benchmark still sends one `Certify` for each. A row for each extent of an upload would be the next step.

## A volume that is away

A stripe that waits for its quorum looks every 100 ms whether [its volume still gets new stripes](outages.md), and otherwise takes a new number in one that does.

An upload's earlier stripes may lie in the volume that is away. The commit's check of them stays. If it fails for that reason, a request copies its own stripes, as it would after a closed extent.
It first waits about as long as copying would take. In the simulator such an upload was certified 4.3 s after its last bytes, with a rack and a node still away.

At first that check went by the ledger's margin alone, which [confirmed weak uploads](bugs/weak-detour.md).

With a fifth of the packaged fleet cut off for 20 s, each of the four clients sent 601 MB of 600, and ended within 7 s of its link's own time. On 8a78b3d5 they had sent 685 to 1,083, and the single PUT had failed.

**Left open.** A completion only waits, for 45 s, and then gets 503. To copy its parts' stripes, the ledger would have to know which part each copy stands for, or a part that is sent again meanwhile would go unnoticed.
And once a change has given the volume new holders, it is no longer away, so its weak stripes fail the commit as they always have, until they are healed.
