# sites-2: a second run puts a draft over the copy's master

**Found by** an independent test of the mirror.

**How it showed.** A run with a slow download wrote the draft after the follower had copied the master, and said "in step".

**Cause.** A step got its stamp when it was sent, and not when it was planned.

**Fix.** The stamp is taken before either side is read. A step that is overtaken is planned anew.

**Test.** `mirror_safety::a_call_that_comes_late_undoes_nothing`.

**Cost.** A shared stamp for each compared key. An upload of over an hour is planned again before it is named, with no part sent twice.
