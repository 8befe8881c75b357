# change-14: three restarts could pass for a crash loop

**How it showed.** In seed 700251 a node that had restarted three times was replaced. A crash loop takes four, and changing the secret takes three.

**Cause.** A join whose answer was lost was made again under the next incarnation, and each incarnation counts as a restart.

**Fix.** A `Join` has a random number of its process, which the member's record keeps. A repeat is given the same incarnation, and changes nothing.

**Test.** `a_join_whose_answer_was_lost_is_not_taken_for_a_restart`.

**Cost.** A field in `Join`, and one with a default in each member's record.

**An independent check** read the cases of a cloned disk, a restored disk or ledger, a first join and a late copy of an earlier process's join, and found nothing. The number is the process's, and is not on the disk.
