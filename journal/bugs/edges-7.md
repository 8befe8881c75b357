# edges-7: a hundred ordinary rules are `MalformedXML`

**Found by** an independent test of the clients and connectors.

**How it showed.** boto3 sent 100 lifecycle rules, each with a prefix, a tag, days and a number of versions to spare. They got "the XML has more elements than any request needs", and so did 100 CORS rules like the manual's. 80 of either work.

**The promise.** [versioning.md](../../docs/versioning.md#lifecycle-rules): a bucket has up to 100 rules.

**Cause.** `gather` in `crates/s3/src/body.rs` allowed 1,010 entries, or one in 64 bytes, and `entries` counts nearly every element of a rule.

**Fix.** Those two operations may have 10,000 entries, and take memory for that many.

**Test.** `test_xml.py` sets 100 of the fullest lifecycle rules, and 100 CORS rules with 80 headers each. `scripts/repros edges-7` runs the script that first showed it.

**Cost.** A request with over 1,010 entries may wait for 2 MB of the memory for requests.
