# page-14: Start the change could start another change than the one previewed

**Found by** an independent test of the pages.

**Seen.** A node that was retired after the preview left in that change.

**Cause.** The console named only the epoch.

**Fix.** `Advance` has `previewed`: the nodes that the plan showed as joining and leaving. The transaction that would switch refuses a plan with others.
The first fix had the console plan again and compare, which let in a command that came between that plan and the switch.

**Test.** `only_the_change_that_was_previewed_is_started`, which retires a node while the console's request is on its way.

**Cost.** A new field in a call. An older coordinator would ignore it, so until an upgrade is finished the gateway also plans and compares, and that short gap remains.
