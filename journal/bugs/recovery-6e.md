# recovery-6e: after a restore a valid token got 401, and making it again destroyed it

**Seen.** By reading, and then in a test. A token is newer than the backup. The backup is restored, and a coordinator and a gateway start before the nodes. The token gets 401, where 503 is promised.
So an admin makes it again. That gets 503, and the rebuild then puts the token that nobody received in the place of the one that was confirmed.

**Cause.** A gateway took the ledger's word that a token doesn't exist, and that its name is free.

**Fix.** A gateway has the mark replicas vouch for the ledger before it calls a token wrong, and before it makes one. Wrong tokens share one such check a second, so an outsider can't load the nodes.
A token that is known to be revoked needs none. At epoch 0 there is nobody to ask.
An editor's request that the ledger itself refuses for its token is sent again with the nodes' marks, like any other denial.

**Tests.** `a_token_that_a_restore_has_lost_is_neither_called_wrong_nor_replaced`, `wrong_tokens_have_the_nodes_heard_only_once_a_second`, `a_lost_token_is_not_called_revoked`.

**Cost.** A round to the nodes for each new token, and one a second while wrong ones come. With over 2f shards of volume 0 down, a wrong token gets 503 and not 401.
A new token then gets its 503 only after 15 s or more. An edit whose gateway hasn't yet heard of its token's revocation waits for a round before its 401.

**An independent check** read the cases of a new cluster, the first token, nodes that are down, and old views. It found that a gateway which still had the token passed on the ledger's 401 for a hold or a part.
A test showed that, and it is fixed. It also found that the guarantees lacked the exception for epoch 0.

**What is left.** `token list` and `token create --secret-file` must work with no node up, so [they believe the ledger](recovery-8b.md#what-no-design-could-avoid) until a node is heard.
The list may then lack a token. A token that is made so is printed with a warning, and after the rebuild it has taken the place of a lost one with its name.

An operator's command may likewise get 401 from such a ledger. And one that is back at epoch 0, because it was emptied or its backup is that early, names no node to ask. So it calls a lost token wrong.

None of that breaks a promise. The brief has none about tokens, and at 6b9345b docs/ledger.md said that they are "as in the backup; lost without one". The guarantees have made more of a promise since, and name these exceptions.
No blob, name or hold is lost by them.
