# scopes-1: a scoped token can tell that the cluster had the bytes which it uploads (open)

**How it shows.** Its upload gets 201 either way, but the certificate has the epoch and the stripes of the older copy. The blob's `fixity` has that copy's dates, and `rm` shows no grace, since somebody else still refers to it.
So a token that may upload can confirm a guess of a file's whole content. It learns no name or holder, and no byte that it didn't have. Each guess leaves an event.

**Cause.** One content ID is one blob, with one set of stripes, whoever uploads it.

| fix | why not |
| --- | --- |
| sign the upload's own stripes | they are dropped, so the certificate would be false. The dates and the grace would still tell |
| replace the older stripes | any token could displace a copy that has been checked with one that only a quorum has. The grace would still tell |
| give a scoped token no stripes | a certificate without them can't be verified |
| keep a second set of stripes for the upload | it would be sound if dates and the grace were kept for each set too, which is the next row |
| a blob for each scope | it would be sound, but the ledger, the nodes' manifests and a rebuild all know a blob by its content ID alone |

**Why every smaller fix fails.** Let a server keep one set of stripes for equal bytes, and give certificates that name stripes which exist. Project A has a file, and then B uploads it.
Either the set that stays is A's, and B's certificate shows stripes from before its upload. Or it is B's, and A's certificate changes. So replacing the stripes only turns the leak round: one uploads the guesses first, and watches them.
Three more signs would have to go as well. `status` counts blobs and bytes, the upload waits while the old copy is read back, and the blob outlives the token's own grace.

So a server can do better, but only by storing each project's copy apart, as one with a key for each project has to anyway.

**Test.** `a_certificate_does_not_tell_a_scoped_token_that_the_cluster_had_its_bytes`, which is expected to fail.
