# Rules that expire current objects

**The problem.** A rule that expires proxies after 30 days got `NotImplemented`.

**A rule deletes the key, as a client would.** The code for noncurrent versions removes a version by its ID, which here would have made the draft before it current. A locked object is passed over, where S3 would cover it with a marker.

**Its age.** An object's own date won't do: a mirror copies it, so the copy would expire at once, and an object that was undeleted would be due again that night.

| option | |
| --- | --- |
| the date when it was named | a clock that was slow then, or is fast now, expires a new file |
| that, and the ledger's time since the rule was set | it doesn't help with the slow clock |
| the ledger's time of its event | events have no index by key |
| **that date, and the ledger's time, which the object carries** | 7 bytes for each object |

At first the time was put in where a row enters `objects`, which a replay passes too. The property tests then found that a rebuilt catalog differed from the lost one. Now the edit's outcome carries it. A rebuild sets the ledger's clock back to its backup's, so expiry is later by that much.
An object from before version 13 has none, and goes by the cluster's date, and by the age of the ledger's clock.

**Two copies of the ledger.** An expiry is marked as such in the record of edits, so that a stale copy's gives way to the other's withdrawal of the rule.

**Its speed.** A rule deleted 300 keys a second of 100,000, and 250 of 1,000,000, over 30 s each: on SQLite, in a lightly optimised build on a very busy machine. It leaves the lock to uploads for two thirds of the time, and waits for the nodes every 2 s. Only the rules' prefixes are searched.

**Not built:** a rule with a `Date`. It would take every new file at once, and no second clock can confirm it.
