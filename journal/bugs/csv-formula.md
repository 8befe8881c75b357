# csv-formula: a spreadsheet could run a key of the fixity report

**Found by** an independent test of security, and at first [left as it was](F2.md).

**How it showed.** An uploader's key such as `=1+1` was a formula to whoever opened the report.

**Cause.** The report gave keys exactly, and quotes don't stop a formula.

**Fix.** Such a key gets an apostrophe in front, and so does one that begins with an apostrophe. Dropping one gives every key back exactly. JSON is unchanged.

**Test.** `no_key_is_a_formula_and_each_can_be_recovered`.

**Cost.** A program that reads the CSV has to drop that apostrophe.
