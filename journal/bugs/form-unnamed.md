# form-unnamed: a form's second file was dropped if its name was empty

**Found by** an independent test of the forms' fixes.

**Seen.** A second part with `filename=""` and bytes got 204, and was not stored.

**Cause.** The fix of [edges-3](edges-3.md) took every such part for an input in which no file was chosen.

**Fix.** It counts as a file if it has any bytes, so the form is refused.

**Test.** `test_a_form_with_a_second_file_saves_neither`.

**Cost.** None.
