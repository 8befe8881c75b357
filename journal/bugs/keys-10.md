# keys-10: a Go client often lost the reason for a refused upload

**Found by** an independent test of the order of edits.

**Seen.** rclone got "use of closed network connection" in place of `AccessDenied`, in a tenth of its tries.

**Cause.** Since [clients-4](clients-4.md) that answer has no length, and Go closes the connection before it has read to the end.

**Fix.** A client whose `User-Agent` shows a [recent](tools-4.md) Go gets the length. That never reuses a connection on which it has withheld a body, so it needs no such help.

**Test.** `whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends`. `scripts/repros keys-10` runs the script that first showed it.

**Cost.** A Go client that is older, or gives another name, may still lose the reason. It gets the status.
