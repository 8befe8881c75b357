# gateway-3: `put -r` left files out, and exited with 0

**Seen.** A folder that could be listed but not searched, a link to a volume that wasn't mounted, and a link to a folder were all passed over without a word.
So was a file that arrived while the others were being sent. An editor who then deleted the folder had lost them.

**Cause.** Entries were filtered with `Path::is_file`, which is false on any error, and the folder was listed only once.

**Fix.** The walk follows links, and anything that is neither a file nor a folder, or can't be looked at, is an error. The other files are saved first.
Then the folders are walked again, and whatever they hold that was not saved as it now is gets named on standard error, with exit 1.
The file that the command's own output goes to is left out of that second look, for `put -r . > sums`.

**Test.** `put_saves_all_of_a_folder_or_fails_and_names_what_it_left_out`.

**Cost.** A second `stat` of each file. Links to folders are now followed. A folder with a socket, a pipe or a loop of links in it gives exit 1.

**An independent check** read the two walks for files that move, vanish or are replaced between them, and for a closed standard output, and found nothing.
