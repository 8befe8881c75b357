# moving-8: `get -r` changes the date of a file outside its folder

**Found by** an independent test of the commands.

**How it showed.** A snapshot made with `cp -al` got a later object's date.

**Cause.** A file with the right bytes was dated in place.

**Fix.** One with other links and another date is fetched anew.

**Test.** `moving_out::a_file_that_is_there_already_is_synced_and_its_other_names_keep_their_date`.

**Cost.** That file's download.
