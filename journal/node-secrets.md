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

## Each credential's powers in release 0.2

| credential | who has it | it can | it can't |
| --- | --- | --- | --- |
| the join secret | coordinators, gateways | anything: make tokens, derive every S3 key, sign certificates, make nodes' secrets, stop all uploads | be revoked. It can only be [changed](../docs/security.md#changing-the-join-secret) |
| the ledger's password | coordinators | read and change every name, hold and token's hash, and so have anything deleted | |
| a working node's secret | that node | **read every sliver, and so every blob,** since repair needs that, and the record of edits: names, metadata and tokens' hashes. Lie about its own shards and its size, **forge the slivers that it hands over or helps to rebuild, which even in one change can [lose blobs](bugs/F1c.md),** have `status` name a blob as lost, and flood the calls that are open to it | make a peer store what that didn't want from it, make a token, get an S3 key, sign or commit a certificate, make an operator's or a gateway's call, forge a mark, an edit or a revocation, pose as a coordinator or another node, or join under another name |
| a retired node's secret | whoever has the machine | learn that it has retired, which secrets work and which tokens are revoked, report its own size and health, and show a true mark of a ledger that has gone back. Until its last committee has been heard after the switch, it counts in that | anything else |

- **A secret ends when its node is `retired`,** and not when it dies or is replaced. `status` names the dead nodes that are left to retire. `retire --undo` revives a secret, so start a name's new node before you undo its old one's retirement.
  Other nodes hear of a retirement within a heartbeat. One that has lost the coordinators serves no peer after dead-after (at least 10 s, at most 60 s).
- **A secret that has never joined can still join,** so guard it as a working node's.
- A rebuilt ledger learns from the nodes which secrets have ended. It [can miss one](bugs/F1d.md) only if the ledger is lost just after a new secret has replaced it, or after a `retire` that too few nodes could store, of which the gateway's log warns. An old node that wasn't listed, or was empty, may need a new secret.
  An unlisted node's secret can still join. `status` names it until it does, or is retired. If the backup doesn't have that node, its secret is like one that has never joined.
  A rebuild believes what the listed nodes say that they hold, so list only machines that are yours.
- **A node that has the join secret is as dangerous as a gateway,** also after it has retired. `status` names those that haven't.

Coordinators, gateways, the ledger and its backups are trusted fully, and working nodes not to lie. A token's expiry goes by the middle one of the gateway's, a coordinator's and the nodes' clocks.
The network between processes is not trusted, since it has TLS 1.3: rustls's handshake, and AWS-LC's AES-GCM in [records that Shardtide frames](../crates/wire/src/records.rs). That to editors has TLS only if the gateways [have a certificate](../docs/deploying.md). Metrics are open to whoever reaches their port.

Tokens are not affected. Certificates get a new key, and old ones still verify, since the ledger remembers every key that it has used, and the blobs.
Whoever has the old secret can still sign with the old key, so `verify` also asks the ledger whether such a blob was saved, and says so if it can't confirm its stripes too. With `--key` it asks nobody:
if the secret was stolen, give it only the new key, and fetch the certificates again.

## Tokens and secrets in release 0.3

- A token may have scopes. While the ledger is down, it reads the blobs that it has read through that gateway since the last switch, if the nodes can show that they have lost no name or hold lately.
- `--no-links` leaves the editors' page its downloads. A `monitor` sees `status` without its warnings. `token list` shows the last use to within a minute.
- Nodes learn of retirements from the coordinators. So one that has lost them all serves no other node after `dead-after`, taken as at least 10 s and at most 60 s.
- A [rebuild of the ledger](../docs/ledger.md#rebuilding) believes what the listed nodes say that they hold, so list only machines that are yours. It can miss that a secret has ended if the ledger was lost just after a new secret replaced it, or after a `retire` that too few nodes could store, of which the gateway's log warns.
