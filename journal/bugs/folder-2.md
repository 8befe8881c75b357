# folder-2: a name that is not UTF-8 hung the page, or was saved as another

**Found by** the attempt at [folder-1](folder-1.md).

**Seen.** In Chromium, a dropped folder with such a subfolder was being opened for ever. Firefox gives `caf\xe9` and `caf\xe8` one name, with U+FFFD.

**Cause.** Chromium gives that subfolder an empty name, and so lists its parent again. The page trusted both browsers' names.

**Fix.** Nothing is added if a name is empty or has U+FFFD, and the page says which.

**Test.** `a_dropped_folder_that_cannot_be_read_whole_is_refused_by_name`, `firefox_works_over_https_behind_a_proxy`.

**Cost.** A file whose name really has U+FFFD must be renamed, or saved with another client.
