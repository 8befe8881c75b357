# store-15: a node that was still salvaging was believed when it said what it lacked

**How it showed.** An independent check read it, and a test bore it out. Beyond f, a leaver on flash had lost its slice files, and its slivers were still in its log. It told its successor that it lacked them.
The stripe was called lost, the leaver retired, and what it then salvaged was garbage. `ledger rebuild` took such stripes for failed uploads, which `--abandon-fragments` deletes.

**Cause.** Nothing outside the store knew of a salvage. And one that had met a full disk was tried again only after a put, which a leaver never gets.

**Fix.** The node says that it is salvaging. A successor still copies what it has, and a lost stripe still holds up no change, but the node doesn't count as asked, and so isn't released.
For a rebuild it stands for none of its shards, after 5 s for a small salvage to end. A spot check that can write has a salvage tried again.
Refusing inventory queries would have been simpler. But one rotten entry would then hide a whole disk from repair, for hours, or on a full disk for good.

**Tests.** `a_leaver_that_is_still_salvaging_is_not_released_and_brings_a_lost_blob_back`, `it_changes_nothing_while_over_f_shards_are_being_salvaged`.

**Cost.** A field in two replies. Beyond f, a leaver stays `retiring` until its salvage ends, and a rebuild is refused until then. That takes some room on the disk.

**An independent check** read the fix, and found no leaver that it keeps within f: only a slice with a lost stripe looks at who was asked. An ordinary restart begins no salvage.
A rebuild is refused only while the missing and the salvaging nodes together have over f shards, and each of those has lost something from its disk.

A rebuild doesn't hear of a salvage that begins after the node's inventory, as when a file goes while it runs. That breaks no promise. Such a node has failed, and with at most f shards failed or missing every certified stripe
is still listed by n − 2f, is kept, and gets its quorum back. Beyond f a stripe that can't be read stops the rebuild, unless it has `--abandon-fragments`.
