# rights-11: a project's auditor finds no reads once its bucket has been deleted

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** An `audit` token with a scope sees an editor's download. The editor deletes the bucket. The same search now prints nothing and exits with 0, also after the bucket is made again.

**Cause.** A scoped auditor is shown only the reads since the present bucket was made (gateway/src/reads/mod.rs).

**A fix, untried.** Show every read since he has had that scope, as `events` does, and say when older ones are left out.

**Test.** [A script](../../tests/regression/events/a-projects-auditor-finds-no-reads-once-its-bucket-is-deleted.py), which is expected to show it.
