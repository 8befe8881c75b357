# security-10: a key could put escape codes on an operator's terminal

**Seen.** `stat`, `rm`, `restore`, `fsck` and `fixity` printed S3 keys as they were. A writer could hide lines, or set the clipboard.

**Cause.** Nothing escaped them. JSON escapes only the control characters below the space, which leaves the one-byte CSI.

**Fix.** Keys and holders pass `output::printable`, and `--json` escapes every control character. `fixity` escapes them only on a terminal, since its CSV must have the exact keys.

**Test.** `a_key_cannot_command_the_terminal_of_whoever_looks_at_its_blob`.

**Cost.** Nothing.

**An independent check** looked for other places where a command prints a key, and found only the one above: `fixity` into a pipe gives keys as they are, even
if the pipe ends at a terminal.
