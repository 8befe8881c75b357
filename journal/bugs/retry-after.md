# retry-after: the commands ignore `Retry-After`

**Found by** the design of admission control, which noted it.

**How it showed.** They came back to an overloaded gateway within 2 s, whatever it had asked.

**Cause.** The header was not read.

**Fix.** The pause between tries is at least that long.

**Test.** `moving_out::a_command_heeds_retry_after`.

**Cost.** After any 503 from all its gateways, a command waits for at least a second.
