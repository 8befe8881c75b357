# rights-13: a file is served whole just after its takedown

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** A blob was asked for in the second before `rm --all`. A download that begins just after the command has ended gets all of it, from the gateway that took the command. Promise 19 allows that only while the ledger can't be reached.

**Cause.** A lookup is trusted for `FRESH_FOR` (client/src/lookup.rs), and the takedown is answered sooner.

**A fix, untried.** Answer a takedown only once that time has passed since its commit.

**Test.** [A script](../../tests/regression/security/a-file-is-served-just-after-its-takedown.py), which CI leaves out, since it has to fit into one second.
