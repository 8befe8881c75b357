# last-3: past 75% the planner dropped the racks' limit, though that relieved nobody

**Found by** an independent test of the later fixes. [racks-2](racks-2.md)'s fix caused it, and it was never released.

**How it showed.** Two like racks held 2f each, and a change took them to 80% whatever the plan. One got 3 shards of 4, and without it blobs could not be read.

**Cause.** Every limit over f failed once a node would pass 75%, and the plan by capacity then filled nodes to 90% with no limit.

**Fix.** One rule for every limit, f included. It is passed over only if it would make the fleet 73% full, from where a node's leeway can stop uploads, and going by capacity would make it at least 10 points less. For a limit of 2f it is 78%, since past that a rack's loss makes blobs unreadable: at 73% one dead node took a half-empty fleet there. That is worked out from the shares, so it doesn't depend on who holds what. `retire`, `epoch plan`, `epoch advance` and `status` say when the next change would take a rack past f or 2f.

**Test.** `like_racks_keep_their_limit_however_full_they_are`, `a_rack_that_has_lost_a_node_takes_no_other_past_2f_while_uploads_go_on`, `a_plan_says_that_it_takes_a_rack_past_f_or_2f`. The script now retires its nodes before it fills the fleet, since that would be refused afterwards ([handoff-3](handoff-3.md)).

**Cost.** Racks whose sizes differ by under a seventh keep their limit until uploads stop.

**What was given up, and taken back.** A large rack used to be held to f until the others were 90% full. With this rule it went over f when they were 73% full, and `a_rack_goes_over_f_only_if_the_others_are_full`, which asserted f at 82%, was changed to suit.
That assertion is back. It can't hold together with room for uploads, which stop at 80%, so one had to be chosen for each kind of fleet:

| racks | the limit of f gives way | what that costs |
| --- | --- | --- |
| more than n/f | only if a node would pass 90% | Nodes that are added only to racks at their limit don't let uploads resume. `epoch plan` and `status` name a rack that needs them |
| just n/f | at 73%, as above | A large rack's outage then stops uploads. Otherwise only nodes in every rack, or in a new one, would help at all ([handoff-6](handoff-6.md)) |

`with_no_rack_to_spare_the_limit_rises_in_steps_before_uploads_stop` goes through every fill for the second kind.
