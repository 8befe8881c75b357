# twice-1: one call of AWS's CRT client took effect twice

**Found by** an independent test of the later fixes to the order of edits.

**How it showed.** Its answer was lost, and another editor saved a master. Its retry replaced that. That came of [keys-1](keys-1.md)'s fix.

**Cause.** Older versions of the CRT sign each try anew, and call each the first. So a retry passed for a new call.

**Fix.** A client whose `User-Agent` names the CRT has its tries numbered by their signatures.

**Test.** `test_so_do_those_of_the_crt_which_are_all_the_first`.

**Cost.** keys-1 is left for a CRT client that uses an ID twice. Another client that numbers its tries like this has each carried out, as S3 would.
