# public-8: a token saved on Windows is reported as an outage

**Found by** an independent test of the commands.

**How it showed.** With a CR at its end, every command said "no answer from the gateway", and exited with 75.

**Cause.** The token went into a header as it was.

**Fix.** White space and a byte order mark are trimmed. Any other odd character is bad usage.

**Test.** `saved_on_windows::a_byte_order_mark_or_the_end_of_a_line_changes_nothing`.

**Cost.** None.
