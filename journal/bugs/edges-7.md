# edges-7: a hundred ordinary rules are `MalformedXML`

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** boto3 sent 100 lifecycle rules, each with a prefix, a tag, days and a number of versions to spare. They got "the XML has more elements than any request needs", and so did 100 CORS rules like the manual's. 80 of either work.

**The promise.** [versioning.md](../../docs/versioning.md#lifecycle-rules): a bucket has up to 100 rules.

**Cause.** `gather` in `crates/s3/src/body.rs` allows 1,010 entries, or one in 64 bytes, and `entries` counts nearly every element of a rule.

**Suggested fix.** Give those two operations a bound of their own. A lifecycle rule can have about 40 such elements.

**Test.** [The script](../../tests/regression/s3/a-hundred-rules-are-malformed-xml.py).
