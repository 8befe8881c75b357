# sites-9: `mirror` says "in step" without a renamed master

**Found by** an independent test of the mirror.

**How it showed.** A master was renamed during a run, which exited with 0. The copy had it under neither name.

**Cause.** The last round read its events before its keys.

**Fix.** Events are read again after the last page of keys. If bytes that an event gave to a key have left it again, the mirror asks for their names, and copies one. The lag goes by the same rule.

**Test.** `mirror_safety::in_step_is_true`.

**Cost.** One more round, and a call for each value that came and went unseen.
