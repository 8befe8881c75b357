# keys-13: one machine's fast clock made `aws s3 sync` skip a changed file

**Found by** an independent test of the clients.

**How it showed.** The machine ran a gateway and a coordinator, and was ten minutes fast.

**Cause.** It had two of the three votes on an object's date.

**Fix.** That of [keys-5](keys-5.md): no date is later than its signature.

**Test.** `no_one_wrong_clock_sets_an_objects_date`.

**Cost.** None more.
