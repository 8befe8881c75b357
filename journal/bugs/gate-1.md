# gate-1: ten parts at a time starve beside uploads that send one

**Found by** an independent test of the gateway's admission. **Open.** It came with the fix of [stress-6](stress-6.md).

**How it shows.** A site has one token and a link of 100 Mbit/s. Twenty editors send one part at a time, and one sends ten, with the AWS CLI's three tries of 60 s. Its parts are saved after 19 to 168 s, and two run out of tries, while the others save 158. On a807bacb all ten were saved within 29 and 58 s, in two runs.

**Promise.** 16: an overloaded cluster finishes the transfers that it has begun.

**Cause.** `Turns::advance` gives each upload one turn in a sweep, however many of its parts wait. So a part's wait is the sweep times its client's concurrency: 210 turns here, though only 30 parts are in the queue. Only the eldest upload goes first when it is overdue.

**Script.** `tests/regression/overload/ten-parts-at-a-time-starve-beside-single-parts.py`
