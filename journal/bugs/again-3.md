# again-3: a machine whose `CONFIG` was on `DATA`'s disk noted that disk nowhere

**Found by** an independent test of the fixes of the operator's tools.

**Seen.** A pack that was put in the bare mount point started the machine without its disk, and uploads were certified into it, as in [fleet-1](fleet-1.md).

**Cause.** `scripts/fleet` took it that nothing starts without the disk that `CONFIG` is on, and wrote no note.

**Fix.** It writes each note that is off that disk. `up` stops if there is such a place and none can be written.

**Test.** `the_fleets_script_waits_for_a_disk_that_had_its_configuration_too`. `scripts/repros again-3` runs the script that first showed it.

**Cost.** `up` may need a directory for state where it needed none. A disk that has that directory too is still noted nowhere: `require-mount` covers it.
