# One healing loop

**The problem.** Handoffs, missed writes, wiped or restored disks and rot all leave a node lacking
slivers. Walrus has separate paths for them, and its pull requests show what goes wrong: recovery that
restarts at each epoch, asks the wrong committee, chases deleted blobs and races slow uploads.

## Ask first, remember nothing

A pass takes *live minus held* as bitmaps, **surveys** peers for what they lack of those stripes, and
only then fetches. It keeps no queue and no cursor. After a crash, a switch or a dead source it starts
over, and what is already on the disk is simply not lacking any more.

| how to find sources | |
| --- | --- |
| Ask every helper for symbols, use the first that arrive | No survey. But 2,000 symbols arrive where 1,700 are needed: 1.18 bytes for each rebuilt before framing, against a bar of 1.25. |
| Try the previous holder, then fall back stripe by stripe | Needs a memory of what failed, and learns nothing about margins. |
| **Survey, then ask exactly enough** | Chosen. Measured 1.01 on handoff-20 and 1.15 on storm-400. |

The first two were reasoned, not built. The survey turned out to give three more things:

- **Margins.** Intersecting the answers says how many shards have lost each stripe, so the worst go
  first. It is done on bitmaps, without visiting stripes.
- **No waiting protocol.** With f shards never written and f more lost, primaries need secondaries
  that other rebuilders are still making. A pass sees that there are too few, fetches nothing in vain,
  and does the secondaries. A later pass finds enough.
- **The lost set**, which helpers need for [storm control](storm-control.md).

A healthy handoff surveys only the previous holders, so it troubles nobody else.

A leaver that is being copied from is spared requests for symbols: its rate is already spent, and its
successor can give the same symbols from a rate that is idle. After 2 s without progress it is asked
anyway. Whole stripes are decoded only after longer than that, and are counted.

## What failed

- **One pass for all volumes.** Any failure restarted them all, and a volume with new work waited for
  the slowest. Each volume now has its own loop (f1a3a3a).
- **Believing the survey for ever.** A leaver whose reads fail with something other than rot goes on
  saying that it has the slivers, and was chosen again on every pass. After 3 s of that they are
  rebuilt. One whose disk hangs now says so itself.
- **A fixed grace for stragglers.** A new stripe counts as missed after 1.5 to 3 s. Flat out on a
  starved machine, slivers waited longer than that in the node's own queue: one run received 2 MB of
  symbols and wrote nothing. A node now leaves alone what it is in the middle of writing.

## Left alone

Rebuilding starts as soon as a source doesn't answer, not when the ledger calls it dead. A leaver
that only reboots therefore costs some needless scanning, at the repair rate, until the next pass.

A copy is paid for at both ends in turn, which costs one batch's time at the start. A batch was at least
a whole stripe's slivers, so at 20 KB/s nothing arrived for two minutes, and a test that waits for
copying to begin failed half the time. Batches are now cut between slivers, down to 128 KB.

## Found by reading

One reader followed a handoff through the code, looking for a sequence of events and not running anything. Hundreds of drills had met none of these.

- **Any write counted as progress.** A successor that also kept missing uploads mended one in each pass, so it never gave up on a leaver that
  couldn't deliver. Now only the slivers that have been wanted longest count. Counting only what is owed since the switch would have been
  simpler, but leaves the same hole for an old missed write behind new ones.
- **A hung sync filled the node's memory for calls.** Its uploads never returned, a successor's larger calls waited behind them for ever, and the
  node went on counting as sound. A timeout alone would have let those calls through once in 20 s. So while one upload is overdue the rest are refused.
- **A wiped node counted as sound** from the moment that it rejoined, so `maintenance` would take f more. "Not ready" meant both "hasn't said yet",
  which is every seat at a switch, and "lacks stripes". A seat got a third state.
- **Uploading a lost blob again got a certificate, and its bytes were thrown away,** as any twin's are. Replacing the stripes every time would cut
  off readers, and asking the nodes would make each twin wait for the slowest. Our first cure (the ledger replaces them when it counts over 2f shards as
  failed) was wrong both ways, as a second reader showed. It took a living keeper to have the data. And after a switch under load, over 2f shards can each lack a
  different stripe for a moment, with none in danger. Now the ledger only says when it is in doubt, and the gateway then asks the nodes about that one blob.
  The margin still dips in that moment.

## The margin during a handoff

[The independent check](independent-check.md) found that a leaver which returned empty in mid-change left the margin at f. We had counted a seat as
sound while any keeper lived. So `maintenance` took f more, and beyond f a slow upload was certified though its beginning was gone.

| option | |
| --- | --- |
| Strike the node from the keepers | The obvious one, and it loses data. A disk that failed to mount looks empty. Back with its real folder, the node would drop the only copies, as no longer its to keep. |
| A flag for each keeper | More exact, but a seat that goes back to its keeper needs rules of its own, and every stored seat changes. |
| **A fourth state** | `Arriving` says that nothing is known to be lost, and `Lacking` that something is. Only the holder's healing ends the second. |

We built only the last. A reader of it found three more ways to the same fault: a sound keeper hid the loss of a second one, a dead node that was replaced and then
returned passed for whole, and a rebuilt ledger forgot which slices nobody had. A second reader found that `nodes_can_fail` weighed a node by what it held, and not by
what it had yet to hand over. Both figures now come from one rule, `Seat::relies_on`. The price is gloom: a seat that lacks one stripe at the switch counts until its
successor has them all. An old disk at either end of a handoff still isn't counted, since keepers don't report, and a new holder lacks stripes in any case.
