# upgrading-10: putting a new pack in place forgot which disk `DATA` is on

**Found by** an independent test of upgrades.

**Seen.** After `CONFIG` had been replaced, and a power cut with late disks, uploads were certified into bare mount points, as in [fleet-1](fleet-1.md). A read-only `CONFIG` stopped `up`.

**Cause.** The note was only in the folder that operators overwrite.

**Fix.** It is also in the machine's own directory for state. Either copy makes `up` wait, and one is enough to start. `up` warns if it has only the one in `CONFIG`.

**Test.** `the_fleets_script_waits_for_a_disk_that_it_has_had`. `scripts/repros upgrading-10` runs the script that first showed it.

**Cost.** A disk that is given up has a line in two files.
