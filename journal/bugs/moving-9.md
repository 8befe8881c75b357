# moving-9: on exFAT, `get -r` replaces a file of another name

**Found by** an independent test of the commands.

**How it showed.** Two runs fetched `CLIP.MOV` and `clip.mov` into one folder. Both exited with 0, and one file was left.

**Cause.** Clashes were looked for afterwards, among one run's paths.

**Fix.** Before a file is replaced or dated, each part of its path must be in its folder's listing, exactly as it is spelled. That is checked before the download and after it.

**Test.** `moving_out::on_a_card_that_ignores_case_no_file_of_another_name_is_replaced`.

**Cost.** A folder is listed if a file in it is to be replaced.
