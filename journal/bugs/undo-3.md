# undo-3: `undelete` brings back a withdrawn version

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A bad render was removed by its ID, and the key deleted later. The render came back.

**Cause.** Versions were ranked by when they were written. The editors' page did the same.

**Fix.** Each hidden version now has its [spells](../what-a-key-showed.md), and both go by their order.

**Test.** `an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing`.

**Cost.** That of [undo-2](undo-2.md).
