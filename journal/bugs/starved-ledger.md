# starved-ledger: one starved machine of the ledger stalls every upload for seconds

**Open.** A stall, with no wrong answer. **Found** [on 500 machines](../a-thousand-machines.md#why-each-bar-was-missed), where the host withheld 69% of a machine that had a coordinator and the synchronous standby. Uploads and certificates waited 4 s on eleven gateways at once.

**Cause,** from the machines' samples. Each coordinator takes the ledger's lock in turn, and all wait while a slow one has it. Every commit also waits for the standby. The samples don't tell the two apart.
A stall of 4 s is too short for a failover, or for the standby to be replaced.

**Reproduced** by an independent test, as limits-6. One of two coordinators ran for 4 ms in each 1.5 s, and no upload ended on any gateway for 26 to 38 s of 90. A coordinator that was frozen outright cost no such stall.
The limit of 2 s under the lock (ledger/src/dialect.rs) is for each pause, so a coordinator that keeps waking is never cut off.

**To try.** Limit the whole time for which the lock is held, and have a coordinator that is slow under it pass its decisions to another. Throttle the standby too, in [peak-ledger](peak-ledger.md)'s rig.

**Test.** [A script](../../tests/regression/overload/a-starved-coordinator-stalls-every-upload.py), which CI leaves out, since it goes by the clock and takes over a minute.
