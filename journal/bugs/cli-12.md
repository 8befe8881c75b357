# cli-12: `rm --holder bob` dropped everybody's holds if a file of settings had `all`

**Found by** an independent test of the command line.

**Seen.** Another editor's blob was deleted after its grace.

**Cause.** The file's values are defaults, among which the parser looks for no conflicts. The gateway let `all` win.

**Fix.** A flag cancels the file's value for any flag that it conflicts with, and two such values in the file are refused. The gateway answers 400 to both together.

**Test.** `rm_of_one_holders_hold_drops_no_other_whatever_a_file_of_settings_says`.

**Cost.** None.
