# A mirror of the whole cluster

**The problem.** `mirror` took one process for each bucket, and copied no tokens, so after a disaster 3,000 editors needed new ones.

**Tokens.** To make them again at the copy would need their secrets, which no cluster has. So the first site gives its hashes, with their [revisions](rights.md) and all its revocations, and the second merges them as a rebuild merges two histories.
A right that either site has taken away then stays away, however late a dead mirror's request comes, and a deleted group needs no message of its own: its revision is revoked.

A second site is for the day that the first is broken into, so the second decides what it takes. It refuses whatever could run it: an admin's or an operator's token, a member of such a group, and an issuer while it has such a group. It keeps whatever is its own of the same name.

**Lifecycle rules come disabled.** A rule that the original has just withdrawn would go on removing versions at the copy for as long as the mirror lags. Quotas are not copied, since a bucket's would refuse the mirror itself.

**Buckets** each keep their own rounds and checkpoint, as before, 16 at a time. An idle round takes about a dozen requests, so each bucket pauses 0.1 s for every bucket that there is. The lag is that of the worst.
