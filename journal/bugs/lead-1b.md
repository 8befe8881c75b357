# lead-1b: a deposed primary can't start if its successor is lost before the rewind ends

Outage. **Open.** **Found by** the trials of [lead-1](lead-1.md)'s fix.

**How it shows.** The primary's PostgreSQL crashes with WAL that it hasn't sent. Its successor is lost a few seconds later, before `/sync` names the third server. The old primary is the only other that may lead, but it doesn't start. The ledger is down until the successor returns. Nothing is lost.

**Cause.** There are two cases.

1. It has fetched its successor's history file, and has WAL beyond that fork. Patroni starts a standby for the latest timeline, so PostgreSQL says "requested timeline 3 does not contain minimum recovery point".
2. `pg_rewind` has begun. It empties the files that it will copy, the WAL among them, so the server waits for WAL that it no longer has.

**What was tried.** [A patch](../patches/lead-1b.patch) starts such a server on its own timeline. It failed in all of seven runs of the script on real servers.

- In one the old primary took the lead, but its successor hadn't joined it 90 s after its return. We didn't find out why.
- In the other six the old primary never finished starting. We looked at one's disk, and it was the second case, which no setting helps.
- It may also be unsafe. PostgreSQL's refusal is one of the things that keep a half-rewound server from leading with a mix of two servers' pages.

A fix would have to rewind a copy, and keep the old data until the new has caught up. That takes twice the space, and commits wait for the copy if the third server is off.

**If the successor returns,** it leads after waiting 60 s for the old primary, which then heals by itself. That held in two of two runs with a power cut in the rewind.

**Test.** `scripts/repros lead-1b` is expected to show it.
