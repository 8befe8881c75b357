# fleet-7: `scripts/fleet up DIR DIR` emptied the configuration, and so dropped TLS

**Found by** an independent test of `scripts/fleet` and local clusters.

**Seen.** The gateway served plain HTTP.

**Cause.** It redirected into the file that it was about to read.

**Fix.** `up` refuses one folder for both, and `pack` a CONFIG that is among the machines' folders.

**Test.** `it_neither_empties_its_own_files_nor_ignores_a_setting`.

**Cost.** None.
