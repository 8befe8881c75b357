# rights-7: `events` says that an editor has used the join secret

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** A person signs in for the first time, or with other groups. The event reads "the join secret from" her address, and `events --by` her name lacks it. A real use of the secret is lost among such lines.

**Cause.** `SignIn` has no token, and the command calls every event without one the join secret's (shardtide/src/events/mod.rs).

**A fix, untried.** Record the event under the person's name.

**Test.** [A script](../../tests/regression/events/events-say-that-an-editor-has-used-the-join-secret.py), which is expected to show it.
