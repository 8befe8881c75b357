# Deleting from a store that shares bytes

Blobs are named by content, so two editors may have put the same one, and one may be putting it while the other deletes it.
No promised blob may be lost to that. These choices were reasoned, not measured against each other.

## Holds and names are rows, not a count

A count is wrong for ever after one repeated call. A row for each hold and each name is the same however often it is written, and
lets `stat` say who keeps a blob. Whatever removes a row starts the grace period if it was the last, and whatever adds one ends it,
in the same transaction. The ledger's one lock orders that with the deletion itself, so there are only two cases:

- The put comes first. The blob has a keeper, is no longer in grace, and the new stripes are dropped.
- The deletion comes first. The put finds no blob, and records its own stripes, which it always brings.

A copy or a restore brings no stripes, so it can lose the race, and is then refused. Deleting only drops stripes; the nodes' sweep,
under rule 2, does the rest, and healing stops wanting them at the same moment.

Sweeping for blobs that nothing keeps was the other way. It costs a scan of 250 million rows, and would delete everything in a
ledger that had lost its holds. Here a blob goes only because somebody dropped something.

## Keeping what has been lost

Three more ways to keep a blob took the ledger's word that its stripes existed, which [beyond f](healing.md#found-by-reading) is not enough:
completing an upload in parts, ending one that was slow, and an S3 copy. After each an editor may delete the only other copy. They now ask
what a repeated upload asks: is a volume in doubt, and if so, do the nodes have these stripes?

- **A lost part is hidden, not dropped.** Listing and completing read parts through one function, so a lost one is just missing, which
  clients already understand. Dropping it would take a new edit, and would be wrong if a dead keeper came back. While over f shards are with
  dead nodes the answer is 503, since `InvalidPart` makes an S3 client abandon an upload that may be whole. At first only dead holders
  counted, and an intact upload got 409 when its keepers were cut off just after a switch.
- **The gateway decides that there is doubt,** from a fresh view, where for twins the ledger does. Listing has no `Keep` to be refused in,
  and a completion that reads a lost part back to hash it would never reach one.
- **Doubt is common within f:** every switch raises it, and a change that moves over f shards keeps it up. So the audit ends once n − 2f shards have
  every stripe, and only otherwise waits 5 s for a frozen node. A node that is too busy for repairs must still answer it. For the same reason a plain upload goes by the margin, not by doubt. That
  misses new holders that return with an old disk in mid-change; the alternative was an audit for every large upload in every large change.
- **A hold is never refused.** It is what saves a blob in grace while its nodes are away, and nothing tells away from gone.

Listing three parts on 20 nodes of a busy machine took a median of 2.4 ms when healthy, 3.3 ms in a change that replaced eight nodes, and 255 ms
with a node frozen too and not yet dead. That was a first pass of 250 ms, which the early end has replaced. It has not been timed on a large fleet.

## Repeats

Other calls are safe to repeat by their nature. These aren't: a delete whose answer was lost would remove a later put, and a
repeated `If-None-Match` would fail because it had succeeded. Rather than an argument for each, every edit carries a random
receipt, and the ledger keeps its answer for an hour. That is two more statements an edit.

At first a native single `PUT` had a call of its own, with no receipt, and so had the operators' orders. That was a mistake: a late
copy could put back a hold that had been dropped, retire a node that was to stay, or revoke the next token of the same name. Now
they are all edits. `Keep` took over the last stripe's acknowledgements, so S3 and resumed uploads lost a transaction or two. The
certificate is not kept with the receipt, since it grows with the blob: a repeat gets it signed anew.

`Advance` needs no receipt, since it names the epoch that it ends.

## What a reader sees

A blob in grace reads as before; that is what makes the grace cheap, and a read that began before the `rm` finishes. 410 comes only
from a transaction, from a tombstone of 32 bytes that stays for ever. A gateway remembers blobs, so it may serve one for a second
after it has gone, or longer while the ledger is away. It never remembers that one is absent. A revived blob has new stripes, so a
read that can't begin looks its blob up again.

Space comes back only once a stripe's lease has closed. A gateway closes one early when a sixteenth of its stripes is garbage, so a
few new blobs deleted from a busy lease wait for it to fill.

## How it is tested

With the grace at zero: three editors put, read and drop the same two blobs during a change with a crash, on both databases, and
the drill's clerks do the like under every fault. The first six drills with clerks made 2,046 checks of names and holds and saw
621 blobs go, with no violation.

To test the test, I made a new name fail to end the grace period. **The drill passed**, twice. A gateway's memory could hide the
loss, and the clerks paused between dropping a blob and keeping it again, for longer than it lasted. They now also ask for the
certificate, and don't pause.
Three drills of three then caught it. In two, a change also never finished: the bug had put a blob that
was gone back in grace, and deleting it failed the coordinators' every round. A missing row no longer does.
