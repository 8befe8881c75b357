# page-3: Add a folder saves a name with a backslash under another name (partly fixed)

**Found by** an independent test of the pages.

**Seen.** `F/a\b` was saved as `F/a/b`, and counted as saved.

**Cause.** Chromium turns the backslashes of `webkitRelativePath` into slashes.

**Fix.** The last part of the path is taken from the file's `name`, which is intact.

**Test.** `a_chosen_folders_files_keep_their_backslashes`.

**Cost.** None.

**Left.** A backslash in a folder's name still becomes a slash, since the dialog gives the page nothing else about folders. Dropping the folder keeps it. `a_chosen_folders_subfolder_keeps_its_backslash` is expected to fail. `showDirectoryPicker` is untried, as for [folder-1](folder-1.md).
