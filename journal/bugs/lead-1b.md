# lead-1b: a deposed primary can't start if its successor is lost before the rewind ends

Outage. **Found by** the trials of [lead-1](lead-1.md)'s fix.

**How it showed.** The primary's PostgreSQL crashes with WAL that it hasn't sent. Its successor is lost a few seconds later, before `/sync` names the third server. The old primary is the only other that may lead, but it doesn't start. The ledger is down until the successor returns. Nothing is lost.

**Cause.** There are two cases.

1. It has fetched its successor's history file, and has WAL beyond that fork. Patroni starts a standby for the latest timeline, so PostgreSQL says "requested timeline 3 does not contain minimum recovery point".
2. `pg_rewind` has begun. It empties the files that it will copy, the WAL among them, so the server waits for WAL that it no longer has.

**What was tried first.** [A patch](../patches/lead-1b.patch) starts such a server on its own timeline. It failed in all of seven runs of the script on real servers.

- In one the old primary took the lead, but its successor hadn't joined it 90 s after its return. We didn't find out why.
- In the other six the old primary never finished starting. We looked at one's disk, and it was the second case, which no setting helps.
- It may also be unsafe. PostgreSQL's refusal is one of the things that keep a half-rewound server from leading with a mix of two servers' pages.

**Fix.** [`/sync` notes](../unconfirmed-primary.md) that the successor has confirmed nothing. While it does, the old primary keeps a copy of its folder before it is rewound, and goes back to that if nobody leads. If no rewind has begun, it forgets the successor's history file. The third server may lead too, if it has all the WAL up to the fork.

The script later showed the first case again, in one run of three. That run's logs weren't kept, but by reading, the successor was lost between its promotion and its note. So a server now also forgets a timeline that [`/sync` lists](../two-sound-machines.md) as claimed, which is written before the promotion. On real servers whose note was taken out by hand, it led in the one run in which no rewind had begun.

**Tests.** `test_a_rewind_is_undone_if_the_successor_is_lost` and the next two, in `ledger_repairs.py`, and `scripts/repros lead-1b`.

**Cost.** If the third server is off, commits wait for that copy too. It is instant on a file system with reflinks.

**What is left.** With no room for the copy the server is rewound in place, and the ledger waits for the successor as before.
