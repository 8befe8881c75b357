# access-9: `verify` passed another cluster's certificate

**Found by** independent tests of access and of the documents' words (words-8).

**Seen.** A cluster that was founded anew with the same secret called the old one's certificates valid.

**Cause.** The cluster was compared only for a key that was no longer in use.

**Fix.** It is compared for every key. With `--key` there is no cluster to ask, so the JSON now names the certificate's, as the text did.

**Test.** `a_cluster_with_the_same_secret_has_neither_its_slivers_nor_its_certificates_taken`.

**Cost.** None.
