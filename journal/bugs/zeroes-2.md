# zeroes-2: on the grid a successor that can reach half of its peers can still make a short change late

**Found by** an independent test of the fix of [half-cut-off](half-cut-off.md). It is older than that fix. **Open.**

**How it shows.** Of ten nodes two leave. The successor can call neither, nor five that stay. The change takes 19 to 21 s and finishes without it, where the bound was 13.1 s (`--dead-after 3s`) or 16.1 (6 s).
With the default of 10 s it only just fitted. One of about 45 random cuts showed it. No data is at risk.

**Cause,** from the logs and the code. Each volume's first pass meets only one of the silent survivors, which leaves it within f, and what a pass has met is not shared with the others.
So the successor says that it has failed only after five silences in a row, when it has asked everyone. By reading, a decoder that gives no answer isn't counted either.

**To try.** Dial all the roster's holders when a previous holder is first found silent, and count those whose links are down. No fix has been tried.

**Test.** `silent_survivors_count_together_whichever_pass_has_met_them`, which is expected to fail, and shows only the cause. A [script](../../tests/regression/changes/a-successor-that-meets-one-silent-survivor-at-first-still-makes-a-change-late.py) shows the late change. It did so in six runs of eight, so it is not in the index.
