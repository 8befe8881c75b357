# two-waits: under Red Stuff, a repair waits twice for lost checksums

**Open. Found by** `simulator 5 --rot`, with the patch for [hard disks](../hard-disk-week.md) as it then was. A change took 12.8 s, against a bound of 11.9. No seed is known to fail now, so there is no test.

**Cause.** A node asks for [a lost column's checksums](change-23.md) only after 4 s without progress, which the pauses between passes make nearly 6. The slivers that it then writes are progress. If others need a later pass, it waits as long again, and the bound's fixed part has time for one wait.

## The trace

The seed uses Red Stuff, with n = 31 and f = 10. Five nodes crash just as two others, n0 and n1, find rot. This is from its log, and from breakpoints on the writes and decodes of repair.

| seconds after the switch | n0 and n1, in volumes 2 and 3 |
| --- | --- |
| 0.7 to 0.9 | They rebuild what they can. Some columns' checksums are on no node that is left |
| to 6.6 | Their passes write nothing. They ask for lost checksums only after 4 s without progress, and the pauses between passes have grown to 2 s |
| 6.6 to 6.9 | Survivors decode the checksums, and slivers are written. That is progress, so the 4 s begin again |
| to 12.3 | Their passes write nothing again |
| 12.3 to 12.7 | They ask again, and finish |

So 11 of the 12.8 s are two waits. Volume 1 needed one, and took 5.9 s.

| suspect | why it isn't the cause |
| --- | --- |
| The shorter bound | 11.5 of its 11.9 s are the fixed part, which the patch leaves alone. We didn't work out what the other 0.4 s would have been without it |
| Whole-run copies | n0 and n1 copied nothing, and the one newcomer was done in 53 ms |
| Handing edits on | The change finished 0.13 s after n0's last repair |

Without the patch, seeds 0 to 149 all pass, so none of those shows the weakness by itself. That it is older rests on the trace: the patch had changed only a comment in `node/src/heal`, and 8a78b3d5 has the same wait.

## A fix that was not merged

In [a patch](../patches/two-waits.patch), a volume's repair that has once had checksums from a survivor asks at once from then on. With that wait lifted by a debugger, the failing history took 9.9 s.

- **No scenario fails without it.** We guessed that the second wait was for the second axis, which needs more helpers. So we rotted two holders in each of two lost columns, and then one in each of three. Both took 6.1 to 6.5 s, with the fix or without. By reading, a node's first axis then carries the checksums for its second. Why seed 5's first ask left anything over is still not known.
- **It may cost more than it saves.** With it, seeds 1 to 4 of `loses-two-columns` took about 187, 129, 171 and 185 s, and without it 162, 137, 176 and 151, of a bound of 243. `loses-column-and-survivors` took 107 s and 104.
