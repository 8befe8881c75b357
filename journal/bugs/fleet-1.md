# fleet-1: uploads were certified into bare mount points

**Found by** an independent test of `scripts/fleet`.

**Seen.** Three machines ran `up` before their disks were mounted. What was saved from then on was gone after the next restart. If the disks were mounted a moment later, nothing showed until then.

**Cause.** A node takes an empty directory for a new disk, and goes on using the one that it has locked. Only the systemd unit passed `--require-mount`.

**Fix.** A node takes no put while its path leads to another directory, and reports that its writes fail. `scripts/fleet` and `local` note, outside it, the disk that each data directory is on.
The script waits for that disk, so that the machine's other nodes run meanwhile, and `local` refuses. The README's command passes `--require-mount`.

**Tests.** `a_node_whose_data_directory_has_been_covered_takes_no_upload_and_says_so`, `the_fleets_script_waits_for_a_disk_that_it_has_had`, `a_local_cluster_does_not_start_without_a_disk_that_it_has_had`.

**Cost.** Two `stat` calls for each put. A node whose directory is renamed while it runs is replaced. Whoever gives a disk up for good must take its line out of the notes.
A disk that has never been mounted at a start is in no notes: only `--require-mount` covers that.

**Later.** A script that was stopped while it waited left a `sleep` behind with its lock, so an `up` within half a second failed with "is in use". Running this bug's script again showed that. `up` now waits 3 s for the lock. The second test restarts the script as it waits.
