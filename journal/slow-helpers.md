# Going round slow helpers on the grid

One node that answered slowly did more harm to a change than a dead one: [stripes-1](bugs/stripes-1.md), [stress-2](bugs/stress-2.md).
Under Red Stuff the holder calls every helper, and sees who is slow. On the grid it calls a survivor, which calls the helpers, so a late answer may be any of theirs.

## The design

| question | answer |
| --- | --- |
| Who is late? | A survivor notes the peers that take four times as long as half of a call's peers did, or as the repair rate needs. |
| When does it matter? | When the volume is behind a straight line from an eighth of the change's time to seven eighths. A short change keeps 15 s in reserve, or half. Outside a change, when a call has taken 5 s. |
| How does the holder know? | Twice a second it then asks the survivors that keep it waiting. A helper is slow after one wait of 2 s, or after being named 2 s longer than not. |
| What if the survivor is slow? | It names nobody, and takes 4 s more than four times the median of the last 31 calls, or 2 s more than twice that if its sums alone fill the window. It gets no work that another can do, which costs no reads. |
| What changes? | For a minute the holder plans as if the slowest helpers, up to f shards, were dead, unless a stripe needs them. Calls that involve them are left to the next pass. |
| And decodes? | A decoder takes other primaries in place of a slow helper's, whatever the time, since that costs only that helper's part. |

The bound allows for the loss of f shards, so a wrong guess costs no more than a fault that it has room for.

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

A call can't be cancelled, so a survivor finishes the sums that were put off. A stripe whose three decoders are all slow waits for the first.
A survivor can lie about who is late. That costs reads, and no data.
