# editor-1: `put` of a device exited with 0, and had saved only its beginning

**Found by** an independent test of the clients and connectors.

**How it showed.** A card lost contact while it was being read. Its size became 0, so the reading just ended, and its name went.

**Cause.** A device's bytes were not counted against its size, and the last look passed a path that had gone.

**Fix.** They are, by its size at the opening, and an empty device is refused. See [editor-3](editor-3.md) for the last look.

**Test.** `test_a_card_that_has_been_pulled_and_so_has_no_bytes`, in `put_and_get_believe_neither_dates_nor_their_temporary_files`. `scripts/repros editor-1` runs the script that first showed it.

**Cost.** None.
