# folder-1: the editors' page leaves out a folder's symbolic links (open)

**How it shows.** A folder had 15 files, a link to a master and a link to a folder. The page said "15 of 15 files saved".

| in the folder | dropped | **Add a folder** |
| --- | --- | --- |
| a symbolic link | left out | left out |
| a name that is not UTF-8 | nothing is added, and the page names the folder | left out |
| a backslash in a name | kept | in a folder's, [becomes a slash](page-3.md) |

**Cause.** Chromium doesn't list them, so a page can't know that they exist. Once a folder has been added, the page says what browsers leave out, and points to `put -r`, which follows links.
`showDirectoryPicker` was not tried: only Chromium has it.

**Test.** `a_dropped_folders_symbolic_link_is_saved_or_counted_as_not_saved`, which is expected to fail.
