# recovery-8d: two copies of the ledger both confirmed edits, and clocks decided which stood

**Seen.** By reading, and then in a test. A ledger confirms a put, and goes back unannounced. It then confirms the key's deletion, whose mark goes to other nodes.
A rebuild orders the two by their coordinators' clocks. If the first was fast, the deleted key came back.

**Cause.** Only uploads and names [heard the nodes](recovery-8b.md) after storing their marks.

**Fix.** So does every hold and deletion, and every edit of a bucket or of retention, and a new token. Of two copies only one confirms any of those, so a clock can only place an edit that got 503 or no answer, which may take effect at any time.
A revocation needs no order, since it always wins.

**Tests.** `nor_any_deletion`, `nor_any_hold`. `a_rebuild_recovers_what_two_copies_of_the_ledger_confirmed_after_different_switches` tests what had only been claimed, and found nothing.

**Cost.** Those edits wait for one more shared round: 5 ms on 20 nodes, and a second while over f shards are silent and not yet dead. With over 2f shards of volume 0 down they get 503, and take effect all the same, but for [deletions](recovery-6d.md) and [new tokens](recovery-6e.md).

## What no design could avoid

**Two copies that each replace the other's nodes both confirm.** The guarantees say that a change which more than f failures have stuck can be superseded, and that a blob lost beyond f holds up no change and can be uploaded again. They set no limit to that loss. So however many nodes are lost, uploads go on once those are replaced.
Cut the fleet in two, with a copy of the ledger, a gateway and some spare nodes on each side, and let no message cross. The processes on the first side then see just what they would if the second side
had been destroyed. In that case they must replace it and confirm uploads, so they do here. The same goes for the second side. An operator's leave is no help, since the operator of each side sees no more than its processes do.

Here that takes a copy which has lost over f shards at a switch. Otherwise it hears all but f of the old committee after storing its mark on 2f + 1 of them, and the later of two copies meets the other's mark.
Nothing is lost by it: the test splits four nodes so, and a rebuild recovers both sides' blobs and names, though they have the same stripe numbers.

**Only a clock can then order their edits.** Let each side confirm an edit of one key. Let a second run differ only in which side acts first, with each side's clock set so that it reads the same as in the first run.
No message crosses, so every disk ends with the same bytes in both runs. A rebuild gives both the same result, and in one of them that is the earlier edit.

## An independent check

The two proofs above hold, given their premise. A design that never replaced more than half of a committee would avoid the split, but would stop for good after a loss of more.

A third, that two copies must both be able to confirm a hold, was unsound. It assumed that a hold must succeed with 2f + 1 shards up, where it need only take effect, as [one on a lost blob](A8.md) does in spite of its 503.
So that exception is removed, and a hold hears the nodes like any edit. `nor_any_hold` failed before.

With 2f shards of ten down, `token create` worked at once. Past that it got 503 through a gateway, and with `--secret-file` it gave a working token and a warning, after 16 s at most.
