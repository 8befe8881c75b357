# editor-3: `put -r` took an unmounted share for unchanged

**Found by** an independent test of the clients and connectors.

**How it showed.** A render was saved while it was half written, and then finished. Its share was unmounted before the last look, and `put` exited with 0.

**Cause.** The last look passed a file that had gone.

**Fix.** It no longer does: every file that was saved must still be there at the end. A card that is swapped before its turn is [cli-18](cli-18.md).

**Test.** `put_fails_if_a_file_has_gone_before_its_last_look`. `scripts/repros editor-3` runs the script that first showed it.

**Cost.** `put -r` exits with 1 if a file is removed while it runs, even a temporary one.
