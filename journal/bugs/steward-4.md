# steward-4: after a catch-up, a former gateway's reads are gone with no `GAP`

Wrong. **Open.** An independent test found it.

**How it shows.** An editor downloads a master, and `reads` shows that. The gateway is later stopped cleanly, for good. The ledger is restored from the last backup, and catches up.
`reads` of the master now prints nothing: no download, and no `GAP`. The rebuild's output doesn't mention reads, and nor does "What comes back".

**The promise.** Reads are kept for 400 days, and where they are known to be missing every search shows a `GAP` ([events.md](../../docs/events.md)). A lost disk is said to lose only those that weren't saved.

**Cause.** Reads are not in the record of edits. Only the gateway that served them sends them again, or reports a gap (gateway/src/reads/recorder.rs, `save`). A rebuild knows that it has lost a stretch of the ledger, and notes nothing in `read_batches`.
By reading, it is the same for a gateway in a container that has restarted without its folder, and for a scan with no backup, which then loses all of that gateway's reads.

**Fix, untried.** Have every rebuild store a gap, from the backup's last batch until then, which says that gateways which have gone since are missing.

**Test.** [The script](../../tests/regression/events/after-a-catch-up-a-former-gateways-reads-are-gone-with-no-gap.py). CI leaves it out, since it takes over a minute.
