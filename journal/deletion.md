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
