# tokens-18: a copied part read an object that no log named

**Found by** an independent test of tokens.

**How it showed.** A token copied a range of a master into a part of its own object, and fetched that. Neither the access log nor the events named the master.

**Cause.** A line had only the path. A copy's source, a form's key and the HTTP API's `?key=` are elsewhere.

**Fix.** A line has `copy_source` and `key` if the request does.

**Test.** `the_access_log_names_objects_that_are_not_in_the_path`.

**Cost.** The longest line is about three times as long. A query is parsed once more.
