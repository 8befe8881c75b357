# suspect-10: a rule of `1,000` days still removed versions after one, once upgraded

**Found by** an independent test of what [public-12](public-12.md) had left.

**How it showed.** 8a78b3d5 stored the rule as 1 day. Neither `upgrade --finish` nor `status` named it, and a master that was replaced after the upgrade was removed three days later.

**Cause.** Nothing stored says which program read a rule, or what it was given.

**Fix.** The transaction that raises a cluster to version 14 disables each enabled rule that may remove more than was meant (`Rule::may_be_misread`): one with no filter ([outside-5](outside-5.md)), or with under 1,000 noncurrent days or least bytes.
A rule that expires current objects was written by 0.3.0, which read numbers whole, so only its filter is in doubt. `upgrade` names them before and at the finish. To enable a rule again confirms it.
A default retention of under 1,000 days is named too. It stays in force, since a lock removes nothing, and a shorter one is better than none.

| option | why not |
| --- | --- |
| Only name the rules, as the finder suggested | A warning that is missed still loses the master |
| A field that says "confirmed", with unconfirmed rules idle | The rule would read `Enabled` and do nothing, and Terraform would see no difference to mend. A rebuild with missing edits already disables rules, so owners know that state |
| Spare the buckets that were made since version 13 | Nothing records when a cluster reached it. The data keys have no dates |
| Disable them when the new program first starts | The cluster can still go back then, and should be as it was |

**Cost.** Most rules for noncurrent versions are sound, and are disabled all the same, once. Old versions then keep their space until the rule is enabled. Until the finish a misread rule goes on, as under the older program.

**Tests.** `a_rule_is_doubted_if_a_lost_filter_or_a_cut_number_would_remove_more`. The `stored::` tests finish the upgrade of clusters that three releases wrote, also after a rebuild, and expect their rules to be named and disabled once.
