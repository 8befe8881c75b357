# racks-3: "Can unplug" named a coordinator's machine, if its node went by an address

**Found by** an independent test of racks and changes.

**Seen.** A node with `--listen IP:PORT` was placed by that address, and the coordinator beside it by the host's name.

**Cause.** [fleet-4](fleet-4.md)'s fix guessed a process's machine from its name.

**Fix.** Gateways and coordinators announce their machine's name and addresses, and a node that has any of them shares that machine.

**Test.** `a_machine_that_has_another_role_is_not_safe_to_unplug`, whose coordinator now has a name of its own.

**Cost.** A field in `Announce` and in `status`. A node that is advertised under a DNS alias is still not matched.
