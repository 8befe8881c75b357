# outside-5: a lifecycle rule that had lost its filter emptied the bucket

**Found by** an independent test of 0.3.0 against S3's documents.

**How it showed.** `{"ID": "clean tmp", "Status": "Enabled", "Expiration": {"Days": 1}}` got 200, where S3 answers `MalformedXML`. Days later every object of the bucket had been deleted. AWS's SDK for JavaScript sends such a rule if `Filter` is misspelt.

**Cause.** `parse` in s3/src/lifecycle.rs took a missing filter for an empty one.

**Fix.** A rule needs a `Filter` or a `Prefix`, either of which may be empty. An `And` with no condition is refused too, since it had the same effect. Rules that are already stored are [disabled at the upgrade's finish](suspect-10.md).

The same test found the opposite mistake (outside-16): a filter's tag with no value was refused, where S3 matches the empty value. It is now taken.

**Cost.** A program that sends a rule with no filter must add `"Filter": {}`, as it must for S3. Three of our own tests' rules had none, and were given one.

**Test.** `test_a_rule_that_has_lost_a_part_is_refused_or_removes_no_more` leaves out each part of a filter in turn.
