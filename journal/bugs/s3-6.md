# s3-6: a repeated completion was denied after another write of its key

**Found by** an independent test of S3.

**How it showed.** It got `NoSuchUpload` after a copy onto itself, a move or an overwrite.

**Cause.** A repeat was known only by the key's present value.

**Fix.** When an object that came in parts loses its name, the ledger notes it under its upload's ID, for 31 days.

**Test.** `test_a_completion_gets_the_same_answer_after_other_writes_of_its_key`.

**Cost.** A new call, and a row for each such object.
