# twice-1: one call of AWS's CRT client took effect twice

**Found by** an independent test of the later fixes to the order of edits.

**How it showed.** Its answer was lost, and another editor saved a master. Its retry replaced that. That came of [keys-1](keys-1.md)'s fix.

**Cause.** Older versions of the CRT sign each try anew, and call each the first. So a retry passed for a new call.

**Fix.** A client whose `User-Agent` names the CRT counts as one that gives [no numbers](gate-4.md).

**Test.** `test_so_do_those_of_the_crt_which_are_all_the_first`.

**Cost.** That of [tries-2](tries-2.md). Another client that numbers its tries like this has each carried out, as S3 would.
