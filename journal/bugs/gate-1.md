# gate-1: the completion of an upload that was run again replaced a later master

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** It was held up before a gateway, while `aws s3 cp` was stopped and run again, and a master was put. That came of [detour-3](detour-3.md)'s fix.

**Cause.** A completion was like no other request, so its retry under another upload left nothing to know it by.

**Fix.** It is known by its key and bytes, as a put is.

**Test.** `test_a_completion_does_not_follow_that_of_a_second_run`.

**Cost.** A row for each completion.
