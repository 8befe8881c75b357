# vote-3: one fast machine tied with three that were right

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** Of four machines, two had nodes. One of those was fast, so tokens were refused, and so were locks. The vote itself had caused this.

**Cause.** No name counted as another machine than the gateway's.

**Fix.** That of [vote-2](vote-2.md).

**Test.** `a_machine_is_one_by_whatever_name_or_address`, and `scripts/repros vote-3`.

**Cost.** None.
