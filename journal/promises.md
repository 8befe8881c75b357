# The documents against each other, and against 6b9345b's

An independent reading of d0dc5ecb's documents found 26 places where two contradicted each other, and 35 promises that were weaker than at 6b9345b. The numbers are that reading's.

## Contradictions

The code now keeps the stronger of the two:

| | about | by |
| --- | --- | --- |
| Z8 | a node that starts without its disk | [fleet-1](bugs/fleet-1.md) |
| Z9 | whether a rebuild is to be given retired nodes. It loses nothing either way | [outside-1](bugs/outside-1.md) |
| Z11 | 404 for a blob that a rebuild gave up. It is 503 now. [A3](bugs/A3.md) still breaks this | [restore-2](bugs/restore-2.md) |
| Z23 | an advance that replaces healthy nodes. [C6](bugs/C6.md) still breaks this | [E5d](bugs/E5d.md) |
| Z25 | `fixity --json` | [cli-5](bugs/cli-5.md) |
| Z26 | a failed completion that is a 200. Its answer is cut short now. A 408 is for a client that stopped sending | [s3-1](bugs/s3-1.md) |

A procedure was wrong or unclear, and was rewritten:

| | now |
| --- | --- |
| Z5 | Back up every week, since a month can have 31 days. |
| Z6 | After a rebuild the admin's token gets a new name, since the old one may have holds. |
| Z7 | A name's new machine starts before `retire --undo`. |

The stronger holds but for an open bug, which both places now point to: Z3 and Z4 ([C7](bugs/C7.md), [change-19b](bugs/change-19b.md)), Z10 ([A3](bugs/A3.md)), Z19 ([D10](bugs/D10.md)) and Z24 ([F1c](bugs/F1c.md)).

For the rest the stronger can't be had, or isn't wanted. The shorter text now says what the longer did, or links to it:

| | why |
| --- | --- |
| Z1 | Until a committee has handed over, its disks are the only ones with its slivers. A stripe that f shards missed, of which f more fail before the switch and one more after it, is gone before any change could copy it. So a committee's epoch has to last until then. |
| Z2 | Two histories that have parted share no counter, so only clocks can order their edits. |
| Z3 | An operator who lowers the rate asks for a longer change. |
| Z12 | A gateway that can reach nobody can hear of nothing. |
| Z13, Z15 | A key can't unsign. So what the old secret signs is believed only with the ledger's word ([F4](bugs/F4.md)). |
| Z14 | A secret that is changed because it was stolen must take the S3 keys with it. They work through the step in which editors fetch new ones. |
| Z16 | Replacing a node takes room, and over 2f silent shards are more likely a partition ([E5a](bugs/E5a.md)). |
| Z17 | `retire` is the operator's later word. |
| Z18, Z19, Z20 | A denial, a listing and an edit need the nodes' word, or a ledger that has gone back would answer wrongly ([recovery-8](bugs/recovery-8.md), [recovery-6](bugs/recovery-6.md)). Any 503 may come after the commit. |
| Z21 | Nodes that nobody can reach can't be told from dead ones ([called-lost](bugs/called-lost.md)). |
| Z22 | What no node has stored yet is lost with the ledger ([F1d](bugs/F1d.md)). |

## Weaker promises

| | is |
| --- | --- |
| W1, W7, W9, W11, W15 | open bugs: [C7](bugs/C7.md), [change-19b](bugs/change-19b.md), [change-5b](bugs/change-5b.md), [C5](bugs/C5.md), [C6](bugs/C6.md), [E8](bugs/E8.md), [A3](bugs/A3.md), [F1c](bugs/F1c.md). Slower uploads on slow disks are the cost of [storm-1](bugs/storm-1.md) |
| W2, W3, W4, W5 | the cost of reading back ([change-4](bugs/change-4.md)), and of counting work that the bound had left out ([change-5b](bugs/change-5b.md), [storm-2](bugs/storm-2.md), [recovery-6c](bugs/recovery-6c.md)) |
| W6 | the cost of [change-8](bugs/change-8.md) |
| W8 | the cost of [E5a](bugs/E5a.md) |
| W10 | the cost of [change-23](bugs/change-23.md) and [change-19](bugs/change-19.md) |
| W12, W13, W34 | the cost of [recovery-8](bugs/recovery-8.md), and what [recovery-8b](bugs/recovery-8b.md) shows that no design avoids |
| W14 | what [E2b](bugs/E2b.md) leaves |
| W16 | the cost of [called-lost](bugs/called-lost.md) |
| W17, W18 | the cost of [A8](bugs/A8.md) and [A8b](bugs/A8b.md) |
| W19 | what [recovery-8d](bugs/recovery-8d.md) shows that no design avoids, and [recovery-6g](bugs/recovery-6g.md) |
| W20 | restored by [rebuild-4](bugs/rebuild-4.md) |
| W21 | the cost of [gateway-7](bugs/gateway-7.md), [gateway-11](bugs/gateway-11.md) and [security-8](bugs/security-8.md). The clients that get 501 got it before |
| W22 | restored by [E5d](bugs/E5d.md), but for [C6](bugs/C6.md) |
| W23, W24 | the cost of [gateway-11](bugs/gateway-11.md) and [D8](bugs/D8.md) |
| W28 | restored for links, by [upgrading-2](bugs/upgrading-2.md) |
| W25 | the cost of the fixes' new calls and fields ([upgrade](upgrade.md)), and of [resent-commands](bugs/resent-commands.md) |
| W26 | as Z17 |
| W27, W31 | the cost of [recovery-6](bugs/recovery-6.md), and the open [D10](bugs/D10.md) |
| W29 | the cost of [A10](bugs/A10.md) |
| W30 | what [recovery-6](bugs/recovery-6.md) leaves: parts and commands to the fleet are not in the record of edits |
| W32 | restored by [a rebuild's giving up nothing](rebuild-gives-up-nothing.md), but for [recovery-2d](bugs/recovery-2d.md). Its length is [B5](bugs/B5.md) |
| W33 | the cost of [F4](bugs/F4.md) |
| W35 | no promise: it says what has been run |
