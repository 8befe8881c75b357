# r3-clients-4: `mirror s3://` the other way disabled the first site's lifecycle rules, and undid its CORS rules and tags

**Fixed. Found by** an independent test.

**How it showed.** After one run in each direction an enabled rule was disabled, and a withdrawn origin was allowed again.

**Cause.** A setting was replaced whenever it differed, and a rule that the mirror had disabled passed for a withdrawn one.

**Fix.** [The mirror records where its edits came from](../mirror-provenance.md). A setting is replaced only if a mirror wrote it, or the other site's was edited from it. Only an admin's disabling of a rule is passed on.

**Tests.** `test_settings_are_undone_in_neither_direction`, and `in_every_short_history_a_value_gives_way_only_to_one_that_has_seen_it`.
