# moved-holder: on the grid, a holder at a new address couldn't heal for a minute

**How it showed.** In seed 10001449 of e345fdc a node came back at a new address during a change, and had lost a file. Each of its requests for a decode failed with "the decoder could not call back", until the run ended 30 s later.
The change finished without it.

**Cause.** A decoder keeps a volume's roster for 60 s. It dropped that when a decode failed, but not when the decode only missed its caller, and so went on calling the old address.

**Fix.** It drops the roster then too, before it answers. The caller's next try is served.

**Test.** `a_holder_that_has_moved_is_served_at_its_next_call`, which failed first.

**Cost.** One call to a coordinator after each decode that misses its caller.
