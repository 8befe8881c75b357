# Going round slow helpers on the grid

One node that answered slowly did more harm to a change than a dead one: [stripes-1](bugs/stripes-1.md), [stress-2](bugs/stress-2.md).
Under Red Stuff the holder calls every helper, and sees who is slow. On the grid it calls a survivor, which calls the helpers, so a late answer may be any of theirs.

## The design

| question | answer |
| --- | --- |
| Who is late? | A survivor notes the peers that take four times as long as half of a call's peers did, or as the repair rate needs. |
| When does it matter? | When the volume is behind a straight line from an eighth of the change's time to seven eighths. A short change keeps 15 s in reserve, or half. Outside a change, when a call has taken 5 s. |
| How does the holder know? | Twice a second it then asks three of the survivors that keep it waiting, for one volume at a time. A helper is slow after one wait of 2 s, or after being named 2 s longer than not. |
| What if the survivor is slow? | It names nobody, and takes 4 s more than four times the median of the last 31 calls, or 2 s more than twice that if its sums alone fill the window. It gets no work that another can do, which costs no reads. |
| What if many are late? | The third must have been waited for 4 s, and each further one twice as long, up to 32 s. But 2 s will do if that is 32 times the usual, as [for a rack](bugs/stripes-1.md#a-rack-of-slow-helpers). |
| What changes? | For a minute the holder plans as if the slowest helpers were dead, as far as that stays within f, unless a stripe needs them. Calls that involve them are left to the next pass. |
| And decodes? | A decoder takes other primaries in place of a slow helper's, whatever the time, since that costs only that helper's part. |

## What failed

The first version asked every awaited survivor, for every volume, and took any number of nodes for slow on the same evidence. The guess was that a mistake costs no more than a fault that the bound has room for.
That is false on full processors. With 400 nodes on four shared cores and 30 crashes, the successors logged over 3,000 slow peers in about a minute. Hence the limits on both.
Clients' requests gave up in those runs, but they did in one of the old program's too, and other load on the cores differed too much to compare them.

It also left out up to f slow shards besides those that had failed. A helper that is reading back gives repair a tenth of its rate, and so seems slow. With 2f shards rotten, going round those read more than the bound had time for: 166.3 s of 164.7 in one seed of 32.

## Measured

Seconds until the sound successors were ready, in the simulator (`scripts/simulate 1 --slow-peer CASE`), on the grid:

| case | bound | without | with |
| --- | --- | --- | --- |
| `disk` | 24.7 | over 600 | 8.4 |
| `processor` | 24.7 | 45.9 | 9.5 |
| `hung` | 24.7 | over 600 | 8.3 |
| `in-a-storm` | 24.7 | over 600 | 8.7 |
| `successor` | 52.5 | 59.0 | 39.0 |
| `one-of-the-leavers` | 210.9 | 236.0 | 163.7 |

In the last two only their own part was turned off: naming a late holder, and [giving up a trickle early](bugs/stripes-3.md).

## What was not built

These were ruled out by reasoning, and not measured.

- **A deadline from the repair rate.** Where every disk is slower than the rate, every helper misses it.
- **Waiting for half of the bound,** as copying does. With read-back turns the other half is too short for a rebuild. And a sound change then runs past half, so it would go round every leaver that is busy being copied.
- **Only one long wait as the sign.** The window holds a quarter of a second of sums. A helper at a fifteenth of the rate answers each within a second, and still makes the change late.
- **The holder fetches a late sum's terms itself,** to time them. That needs no new call, but reads everything twice just when all disks are slow.
- **The survivor leaves late terms out.** The holder could tell only that one of four nodes was to blame.

## What is left

Where the usual call is slow too, many slow nodes are gone round only if each keeps a call waiting for up to 32 s.
A call can't be cancelled, so a survivor finishes the sums that were put off. A stripe whose three decoders are all slow waits for the first.
A survivor can lie about who is late. That costs reads, and no data.
