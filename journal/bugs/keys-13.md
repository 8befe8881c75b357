# keys-13: one machine's fast clock made `aws s3 sync` skip a changed file

**Found by** an independent test of the clients.

**How it showed.** The machine ran a gateway and a coordinator, and was ten minutes fast.

**Cause.** It had two of the three votes on an object's date.

**What failed.** Dating no object later than its signature fixed it, and made a slow editor's clock hide his changes from other syncs ([gate-3](gate-3.md)). That was undone, since editors' clocks are wrong far more often than servers'.
With two machines that disagree, nothing tells which is right. A third machine's clock would: a coordinator's on another, or the nodes'.

**Open.** Keep the clocks of such machines right, or run gateways apart from coordinators.

**Test.** `scripts/repros keys-13`, which is expected to show it.
