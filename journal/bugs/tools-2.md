# tools-2: `put -r card-a card-b` exited with 0 without card-b

**Found by** an independent test of the clients and connectors.

**How it showed.** The second folder was unmounted while the first was being sent.

**Cause.** Each argument was listed only when its turn came.

**Fix.** All are listed before the first upload.

**Test.** `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out`. `scripts/repros tools-2` runs the script that first showed it.

**Cost.** A file that appears in a later folder meanwhile makes `put` fail, as one in the first always has.
