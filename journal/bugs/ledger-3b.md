# ledger-3b: each release of a blob that had gone took a round trip under the lock

**How it showed.** Seed 10001412 of e345fdc ends with 1,984 releases in one instant, and no fault. They took 8.0 to 10.1 s, of 10 allowed. 1,769 were of blobs that had been deleted, and 215 of blobs that never were.

**Cause.** To tell 410 from 404 takes a read that no decision had declared, so each made a round trip of its own, under the ledger's lock. In that seed one takes 3.6 ms on average, which makes 7.1 s. The other steps of an edit are shared.

**Fix.** A release declares that read, so a group makes it together. A write to `deletions` now forgets only what is known of its own blob, or each would have the whole group's read again.

**Test.** `releases_of_blobs_that_are_not_there_share_their_round_trips` sends 300 through a coordinator that is 100 ms from the ledger. It failed first.

**Cost.** One more lookup by key in each release.

**What is left.** A release of a blob that exists [still takes two round trips](../ledger-distance.md). By arithmetic a coordinator makes 1,000 a second at 0.5 ms from the primary, 250 at 2 ms, and 16 at 30 ms, at best. Its other edits queue behind those that it has taken, of which a gateway sends 256 at a time.
So a burst of releases that is more than ten seconds' worth waits for longer than that, as any load beyond the ledger's capacity does. [The guarantees](../../docs/guarantees.md#running-it) put no limit on waiting under overload: the 10 s are for what a change or a fault adds.

**An independent check,** by reading, found that every write to `deletions` still forgets what was read. It did so by a scan of all that a group knew, and now does by key.
