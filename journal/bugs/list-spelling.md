# list-spelling: a blank spoiled an address, and a capital split a rack

**Found by** an independent test of what users of other stores report.

**Seen.** In `coordinators = "c1:7410, c2:7410"` the second was never reached. In the list of hosts, `rack=East`, `rack=east` and `rack="east"` were three failure domains.

**Cause.** Both were taken letter for letter.

**Fix.** Every list of addresses is trimmed. A rack's name loses its quotes, and is spelled as on the first line that has it in any case.

**Test.** `a_byte_order_mark_or_the_end_of_a_line_changes_nothing`, `a_rack_is_the_same_in_any_case_and_in_quotes`.

**Cost.** Racks that differed only so become one when their nodes next start.
