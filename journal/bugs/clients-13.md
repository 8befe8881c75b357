# clients-13: `put` could never save a large file behind a near proxy that buffers

**Found by** an independent test of the clients.

**Seen.** Each try was given up as stalled after 60 s, with the line busy.

**Cause.** Progress is what has been handed to the socket.

**Fix.** Once an upload to an address has stalled, later ones there also get the time that their bytes would take at 10 KB/s.

**Test.** `an_upload_that_has_stalled_once_gets_the_time_that_a_proxy_could_take_to_pass_it_on`.

**Cost.** A second real stall in one command, behind a balancer, can take 40 minutes to notice.
