# admin-4: `scripts/fleet` overrode `domain` in `node.toml`

**Found by** an independent test of the operator's tools.

**Seen.** Each node's domain was its host, so one rack held over f shards, and its loss cost a blob.

**Cause.** The script passed `--domain`, and a flag beats a file.

**Fix.** A machine's line in `hosts` takes `rack=NAME`, which outlasts `pack`. `up` and `pack` refuse any key in a role's file that the script sets itself.

**Test.** `it_neither_empties_its_own_files_nor_ignores_a_setting`.

**Cost.** A fleet that has such a key no longer starts.
