# change-31: a change waited for ever for full disks to store the record of edits

**How it showed.** An independent check read it, and a test bore it out. The holders of over f shards of volume 0 were full to the last byte, and the ledger had rows that outran the room which they keep for
the [record](../record-of-edits.md). No change finished, so nothing was released, and no room came back.

**Cause.** A holder's slices of volume 0 were unread until it had every row, whatever the reason that it hadn't.

**Fix.** A holder that has read its copy back, and has no room for the rest, holds up no slice that is without previous holders. It still has every row that it acknowledged, so no row is on fewer shards than before.
It counts against f in volume 0, and goes on trying, until it has them all.

**Test.** `a_change_finishes_though_full_disks_have_no_room_for_the_record_and_they_count_against_f`.

**Cost.** A change can finish with the newest rows on only the 2f + 1 shards that acknowledged them, and on the holders that have room. `status` shows that. A full node that restarts, and lacks rows, counts against f too.

**An independent check** found that a full *successor* could still hold a change up for good. It is not excused, since its previous holder may have rows that it lacks. A later change takes from a full node the slices
that it has yet to receive, but that went by slivers alone. So with over f such shards, adding nodes didn't get the fleet out. Now a slice of volume 0 that is still unread moves too
(`a_full_successor_gives_up_the_slices_for_which_it_lacks_only_the_record_of_edits`). That costs a move if the full node was only slow to read it back. Until such a change, over f full successors hold up the running one,
as they do if they lack slivers: that is beyond f. It found no way to lose an acknowledged row within f: an excused holder releases nobody, and counts against f.
