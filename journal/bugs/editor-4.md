# editor-4: a second `--config` was ignored in silence

**Found by** an independent test of the clients and connectors.

**How it showed.** `shardtide --config trial.toml put --config archive.toml FILE` saved to the trial, and exited with 0.

**Cause.** The parser takes that flag on each side of a command's name, and only the first was read.

**Fix.** A second is bad usage.

**Test.** `rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says`. `scripts/repros editor-4` runs the script that first showed it.

**Cost.** None.
