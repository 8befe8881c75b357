# check-9: one frozen coordinator got a healthy node called dead

**How it showed.** With a dead-after of 3 s, one coordinator of two was frozen just after a switch. A healthy newcomer logged that the *other* was slow, was called dead for 0.8 s, and was given up on.

**Cause.** The frozen coordinator held the ledger's lock, so the other waited a second to check the heartbeat, and then refused it. By then the node had moved on to the frozen one.
A node left a silent last coordinator only if another had refused *in its turn*, and a late refusal was thrown away. So it waited for the link to fail, over 3 s, and called nobody meanwhile.
The same happened if the other coordinator was restarting when its turn came.

**Fix.** While the last coordinator is silent, the node goes on waiting for it, but asks the others again, and takes the first answer or refusal.

**Test.** `a_server_that_refuses_late_is_asked_again_while_the_last_is_silent`.

**Cost.** An extra heartbeat now and then, while a coordinator is silent.

**An independent check** read the cases of one coordinator, of three, and of one that thaws meanwhile, and found nothing worse than a repeated heartbeat.
