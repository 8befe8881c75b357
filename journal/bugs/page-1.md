# page-1: a double click on Replace also overwrote the next file

**Found by** an independent test of the pages.

**Seen.** With four conflicts listed, a double click on the first one's Replace overwrote two files.

**Cause.** The first click dropped the row, and the next row's button took the second.

**Fix.** Every control that changes something is wired by `onPress` in `console/press.js`. It ignores a click on the spot of the last one for 2 s, and for 0.5 s a click on what has just come under a resting pointer. Moving the pointer by 16 pixels ends either. A held Enter presses nothing, and no action runs twice at a time.
Also a row now stays in its place when its file is replaced.

Ignoring `event.detail > 1` alone would miss a double click that is slower than the system's limit. Disabling the pressed button would miss page-10, where the first click is on a harmless one.

**Test.** `a_double_click_on_replace_overwrites_one_file`, `a_held_enter_presses_nothing`.

**Cost.** A deliberate second click on the same spot counts only after 2 s.
