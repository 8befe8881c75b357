# page-15: at a phone's width, Deleted files had one letter a line

**Found by** an independent test of the pages.

**Seen.** Bring back was off the screen.

**Cause.** A row's other cells never wrapped.

**Fix.** Under 700 pixels a name has a line to itself.

**Test.** `on_a_phone_a_deleted_files_name_and_its_button_can_be_seen`.

**Cost.** None.
