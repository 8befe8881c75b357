# public-5: a space in a file's name cancelled the form's redirect

**Found by** an independent test of what other stores' users report.

**Seen.** With `${filename}` in `success_action_redirect`, `take 1.mov` was saved, and got 204 in place of 303.

**Cause.** The name went into the URL unescaped. One with `&` or `#` also changed the URL's meaning.

**Fix.** It is escaped in the fields that are URLs.

**Test.** `test_any_name_stays_one_value_in_a_redirect`.

**Cost.** None.
