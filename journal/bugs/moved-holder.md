# moved-holder: on the grid, a holder at a new address couldn't heal for a minute

**How it showed.** In seed 10001449 of e345fdc a node came back at a new address during a change, and had lost a file. Each of its requests for a decode failed with "the decoder could not call back", until the run ended 30 s later.
The change finished without it.

**Cause.** A decoder keeps a volume's roster for 60 s. It dropped that when a decode failed, but not when the decode only missed its caller, and so went on calling the old address.

**Fix.** It drops the roster then too, before it answers, if the call names another address than the roster does. The caller's next try is served.

**Test.** `a_holder_that_has_moved_is_served_at_its_next_call`, which failed first.

**Cost.** A call for a decode has one more field. Each decoder that has missed a moved holder fetches the roster once.

**An independent check** read the first fix, which dropped the roster after every decode that missed its caller. A holder that can't be called asks three decoders for each stripe of its window, about 170 at full size, and tries again every 2 s.
By arithmetic that was up to 250 rosters a second for each such holder, where a storm on 2,000 nodes needs about 500 in all. Hence the address, and `one_that_cannot_be_called_at_its_own_address_costs_the_coordinators_nothing`, which failed first.
No decode is restarted by it: one that is in hand has its own copy of the roster. The address is only compared, so a node that lies about it can cost a roster for each call, as it already could by naming a later epoch.
