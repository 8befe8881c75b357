# page-3: Add a folder saves a name with a backslash under another name (partly fixed)

**Found by** an independent test of the pages.

**Seen.** `F/a\b` was saved as `F/a/b`, and counted as saved.

**Cause.** Chromium turns the backslashes of `webkitRelativePath` into slashes.

**Fix.** The last part of the path is taken from the file's `name`, which is intact.

**Test.** `a_chosen_folders_files_keep_their_backslashes`.

**Cost.** None.

**Left.** A backslash in a folder's name still becomes a slash in Chromium's dialog. `F/sub\dir/plain` and `F/sub/dir/plain` give the page the very same file, so no script can tell them apart.
Dropping the folder keeps it, and so does Firefox's dialog. `showDirectoryPicker` was tried, and leaves such a folder out: [folder-1](folder-1.md) has the figures.

The page refuses the whole folder if the paths give the change away: two files with one path, a file that is also a folder, or a folder called `.`, `..` or nothing.
So none of a folder's files takes another's key. The test is `a_chosen_folder_is_refused_if_its_backslashes_give_paths_that_no_folder_has`, and `a_chosen_folders_subfolder_keeps_its_backslash` is expected to fail.
