# A command whose answer was lost was carried out twice

**Seen.** On a slow ledger a drill's `token create bob` failed with "a token is already called bob", though the name was new.

**Cause.** The gateway draws a command's idempotency key, so a second request is a second command. Two things sent one:

- The drill ended the command after 2 s, and ran it again.
- The program itself, given several gateways, went on to the next after a 503 or a lost answer. So `token create` was refused and left a token that nobody had, `token revoke` said that there was no such token,
  and `fsck` started two jobs. `rm`, `restore`, `retention`, `retire`, `maintenance` and `repair-rate` said that they were done, while a first try that was held up could still undo a later command.

**Fix.** Those commands choose a gateway that has just reached the ledger, and send once. With no answer they exit with 75, and say that they may take effect all the same.
The drill waits for its token, and revokes the name before it asks again.

`epoch advance` and `fsck --cancel` are safe to repeat, and still are repeated. So is `put`, for `--retry-for`: a try of it that was given up can later add its hold, which deletes nothing.

**Tests.** `a_command_whose_answer_is_lost_goes_to_no_second_gateway`, `a_drill_gets_its_token_though_the_first_answer_is_lost`. Both gave that error before.

**Cost.** One small read of each gateway before a command. One whose gateway fails at that moment is left to its caller to check or repeat.
