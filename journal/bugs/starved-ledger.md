# starved-ledger: one starved machine of the ledger stalls every upload for seconds

**Open.** A stall, with no wrong answer. **Found** [on 500 machines](../a-thousand-machines.md#why-each-bar-was-missed), where the host withheld 69% of a machine that had a coordinator and the synchronous standby. Uploads and certificates waited 4 s on eleven gateways at once.

**Cause,** from the machines' samples and not reproduced. Each coordinator takes the ledger's lock in turn, and all wait while a slow one has it. Every commit also waits for the standby. The samples don't tell the two apart.
A stall of 4 s is too short for a failover, or for the standby to be replaced.

**To try.** Throttle the processors of a coordinator, and then of the standby, in [peak-ledger](peak-ledger.md)'s rig. Have a coordinator that is slow under the lock pass its decisions to another.

**Test.** None.
