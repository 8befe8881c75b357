# A node's own secret

160 machines leave the building each week, and each had the join secret. Now a node's secret is derived from that, its name and a serial.
[security.md](../docs/security.md#what-each-credential-can-do) says what it opens.

## Showing who one is

| | |
| --- | --- |
| Coordinators derive each node's key, and send nodes the list | A key for each node and each join secret during a rotation, and two ways of checking. |
| X.509 | A parser, and dates. |
| **A pass: the join secret's Ed25519 signature of the name, the serial and the node's TLS key** | Everybody checks it in one way, with no ledger, so a rebuild does too. It follows the handshake, and adds no round trip. |

A server lists the kinds of call that are open to nodes, and asks at every call whether the serial is on the **roll**: the members that haven't retired.
Nodes get the roll with a heartbeat when it has changed. A caller says whom it expects, so a node at another's address is sent nothing.

## Ending a secret

A serial that the fleet has never seen may join, so the fleet remembers those that have been replaced or forgotten: the 256 newest, and one that stands for all older.
Letting a serial join only within a week of its date would make a clock matter, and would let a young secret back in after a rebuild.
Nodes write the ended serials in their memos. A rebuild believes what over a third of them remember, also of the certificates' keys, so one node can't add a key.

A retired node that starts is answered from the cache, with an incarnation that the ledger doesn't record. Of its heartbeats only its size and its own health are believed. If the retirement is undone, it joins again by itself.

## Marks

A commit number that the ledger lacks stops it. So coordinators and gateways seal each number that they tell a node of, with a MAC, and only a sealed one raises the alarm.
Marks from before the upgrade have no seal, and one from before a rotation has a useless one. If the ledger has such a mark, no harm is done. If it doesn't, the node
can neither join nor vouch, so a restored ledger is still not believed. A gateway doesn't count a node that shows it an unsealed mark, or a wrong acknowledgement.
The list of revoked tokens that nodes pass on to gateways is sealed too.

## What is left

A working node reads every sliver, lies about its own shards, can [forge a sliver that it is asked to help with](bugs/F1c.md), and can flood its calls.
A retired node can't ask which of its edits have expired, so it keeps them.
A rebuild takes a listed node's word for its high-water mark and its slices.
