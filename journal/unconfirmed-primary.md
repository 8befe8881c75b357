# Who may lead after a primary that has confirmed nothing

[sync-gap](bugs/sync-gap.md), [warden-4](bugs/warden-4.md) and [lead-1b](bugs/lead-1b.md) each left the ledger down with two machines up. In each, the lost primary had confirmed nothing, and nobody could know that.

## The rule

While every commit waits, the primary adds a note to `/sync`: a position beyond which no commit is confirmed. For a successor that is its fork. For a first primary it is where its WAL stood once commits were known to wait.

- Any server that has that position may lead. If `/sync` doesn't name it, it first names itself, by a write that also fences the lost primary.
- A primary lets a standby confirm commits only after a write of `/sync`, which erases the note. That holds for the previous release too, which knows nothing of notes. So the rule needs no cluster version.
- A successor of such a primary passes the same note on.
- A server that `/sync` names keeps a copy of its folder before a rewind, while the note stands. If nobody leads, it takes `/sync`, and then goes back to the copy.

| option | |
| --- | --- |
| the furthest standby leads | loses commits: the model finds it in four steps |
| a key of its own for the note | It would have to name a revision of `/sync`, and be written again with it |
| trusting `/replicated` in place of Patroni's limit | It is up to a second old, and says nothing of what came after |
| never rewinding a server that `/sync` names | With the third server off, nothing would ever be confirmed again |
| saving only the files that `pg_rewind` changes | Recovery then changes others |

## The model check

[lead_model.py](../crates/shardtide/tests/cluster/lead_model.py) was written before the code. It has no leader key and no clock, so it also covers [ending a lease early](early-failover.md): any named server may take over at any moment. Promotions come however late, and so do acknowledgements. It finds no loss in the 1.1 million states with one commit and two promotions, or the 1.5 million with three promotions, each of which writes a record too. CI searches smaller bounds, and checks that each of six flaws loses a commit.

It leaves out disks that lose WAL, forced failovers, and a rewind to a primary that has been deposed meanwhile.

**It found two mistakes in the design.**

- We had argued that a later timeline has every confirmed commit, since timelines are numbered in the order of promotions. But a server that has lost the race can be promoted afterwards, with the higher number. So a server must have the noted position in its own history.
- The model at first let a primary note its present position whenever commits waited. A copy that was kept under one such note then passed for a later one with the same position. Only a primary with no standby in `/sync` notes that.

One more we saw while writing it, and it confirms: a rewind must not be undone before `/sync` is taken. The successor may be paused with an acknowledgement from the rewound server in its socket, and would confirm by that.
