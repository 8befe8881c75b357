# leads-7: an upload was certified after `status` had shown that its disks were gone

**Found by** an independent test of the core.

**How it showed.** A gateway's link to the coordinator stalled after the nodes had acknowledged a small blob. Three nodes of ten came back empty, and `status` showed it. The upload then got 201, and could never be read.

**Cause.** The gateway checked the stripes by its view, and the commit could wait for many seconds after that.

**Fix.** The commit says by which view and margin the stripes were checked. If the ledger's margin has since fallen below that and below zero, the gateway has to [check again](core-2.md).

**Test.** `an_upload_has_to_be_checked_again_if_the_fleet_fell_beyond_f_while_its_call_waited`.

**Cost.** A field in `Source`.
