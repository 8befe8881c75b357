# rights-3: an admin's `undelete` took a project's files off its quota

**Found by** an independent test of 0.3.0.

**How it showed.** A group at its quota had its folder deleted and brought back. `usage` then showed it with nothing, and it uploaded a whole quota more.

**Cause.** A restored value is a new version, and that was charged to whoever made it.

**Fix.** It keeps the hidden version's group, and from version 14 its token, in `first_writer`. Its writer is still whoever brought it back. The limit on undeletes goes by those accounts too.

**Left.** What 0.3.0 has undeleted stays charged as it is.

**Test.** `what_an_admin_undeletes_stays_charged_to_its_writer_and_their_group`.
