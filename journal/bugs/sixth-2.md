# sixth-2: after an upgrade, a coordinator whose repair rate was right is refused

**Found by** an independent test of the fix of [fifth-3](fifth-3.md).

**How it showed.** On d0dc5ecb two coordinators' files had two rates, and a command had set a third. After the upgrade the second to start exits with 2, and says what to change.

**Cause.** That version's ledger doesn't show its past rates, and only one is taken on trust. It came with the fix of [third-6b](third-6b.md).

**Tried.** fifth-3's fix narrowed it. To take every rate on trust is third-6b again: a file's rate that is neither obeyed nor refused. The changelog says to make the files agree.

**Fix.** [Only the ledger has settings](../settings.md). A file counts only when the cluster is founded, so none is refused for a setting.

**Test.** `a_coordinators_file_undoes_no_command_and_gets_a_warning_that_names_one`.
