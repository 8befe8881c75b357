# first-token: a token made with the join secret could be lost with the ledger

**Fixed.**

**How it showed.** `token create --secret-file` printed a token that the nodes didn't have for up to 100 s, or until the next edit. A rebuild from an older backup lost it.

**Cause.** Gateways have the nodes store an edit before they answer, and this command goes round the gateways.

**Fix.** The command does that itself. It is also the way in when all else has failed, so if too few nodes answer it still prints the token, and says that only the ledger has it.

**Test.** `a_token_that_the_join_secret_has_made_is_on_the_nodes_when_it_is_printed`.

**Cost.** The command calls the nodes, and waits 10 s for those that are frozen or behind a firewall.

**An independent check** read the fix, and found nothing.
