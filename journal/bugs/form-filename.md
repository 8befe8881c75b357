# form-filename: `${filename}` was read as XML in a form's tags, and filled in only once

**Found by** an independent test of the forms' fixes, and by reading.

**Seen.** `R&D.mov` got 400 if `tagging` had `${filename}`. A key with the variable twice kept the second as it was.

**Cause.** The name went into the XML unescaped, and only once into each field, to keep those small.

**Fix.** It is escaped, and stands for every variable.

**Test.** `test_a_name_stays_text_in_a_tag_and_stands_for_every_variable`.

**Cost.** A form with the variable over 32 times is refused.
