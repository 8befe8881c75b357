# r3-outside-12: a deletion that is undone is posted as two removals

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** With versioning, `events --post` calls a new delete marker `ObjectRemoved:Delete`, with no version. It calls the marker's removal the same. A catalog that follows S3's rules drops a file that is there.

**Cause.** An event says too little to choose among S3's names (shardtide/src/events/post.rs).

**A fix, untried.** Give each event the name and the version that S3 gives it.

**Test.** [A script](../../tests/regression/events/a-deletion-that-is-undone-is-posted-as-two-removals.py), which is expected to show it.
