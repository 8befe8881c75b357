# replanned: an advance just after a node's health had changed had another bound than the plan told

**Found by** `six_drills_keep_every_promise`, in one run of seed 4.

**How it showed.** `epoch plan` told 22.2 s. The advance, under half a second later, planned anew and got 58 s, and said nothing of that. The change took 26 s.

**Cause.** A node's read errors ended in between, while another was full, so the two plans were for different fleets. To follow the older plan would be worse: it might give shards to a node that has just died.

**Fix.** `epoch advance` and the console tell the bound of the change that has begun, and the answer has `bound_seconds`. With `--max-bound` it refuses a longer one, in the transaction that would switch.
The drill gives its plan's bound and one second, and plans again if that is refused. It records each time, and fails at the fourth for one change. Its judge is unchanged, and still holds the change to the plan's bound, without that second.

**Test.** `a_change_with_a_longer_bound_than_was_agreed_to_does_not_begin`, `unknown_names_too_many_leavers_and_a_second_change`.

**Cost.** A field in the command, which an older coordinator ignores, and one in the answer.

`a_drill_catches_a_lying_program` lies about the plan, so its liar now also leaves `--max-bound` out. What it must be caught for is unchanged.

A drill first allowed the advance 1 s more than the plan. At a low repair rate uploads added more than that at every try, which failed `a_listing_in_pages_skips_and_repeats_no_name`. It now allows a quarter more, and still judges by the plan.
