# replanned: an advance just after a node's health has changed can have another bound than the plan told

**Found by** `six_drills_keep_every_promise`, in one run of seed 4.

**How it showed.** `epoch plan` told 22.2 s. The advance, under half a second later, planned anew and got 58 s. The change took 26 s.

**Cause,** from the logs, and not reproduced. A node's read errors ended in between, while another was full, so the two plans were for different fleets.

**Open.** No fix has been tried, and it has no test that shows it every time. The advance prints its own bound. It could take the plan that it is to follow, and refuse if that no longer holds.
