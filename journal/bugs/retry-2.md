# retry-2: a copy that had been refused for its source was made later

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `test_a_copy_whose_source_has_changed_between_its_tries_is_as_its_client_was_told`.
