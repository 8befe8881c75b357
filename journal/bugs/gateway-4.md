# gateway-4: `put` saved only the start of a file, and exited with 0

**Seen.** A master that was still being rendered was certified at the size that it had when `put` began. A file in /proc was saved as empty.

**Cause.** The size was taken once, and nothing beyond it was looked at.

**Fix.** Before it prints the ID, `put` checks that the path still leads to the same inode with the same size and dates, and that a read at the end gives nothing.
That includes the date of the inode's last change, which a copying tool can't set back. A file that claims to be empty is read like a pipe.

**Test.** `put_fails_if_the_file_changes_while_it_is_being_saved`, `put_saves_all_of_a_file_whose_size_is_not_known`.

**Cost.** A `chmod` in mid-upload also fails the `put`; the next one sends nothing again. The part that was certified stays held, since the token may
have held those bytes before. A write through a mapping that changes no date can't be seen.

**An independent check** tried `put - < master` with a file that grew, and found that it exited with 0. Standard input is now checked in the same way if it is a
file, and the test covers it.
