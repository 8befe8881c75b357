# r3-outside-14: a notification lacks fields that AWS's parser needs

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** It has no `configurationId`, `ownerIdentity` or `x-amz-id-2`, so AWS's Powertools for Python refuses it. A receiver that answers with an error gets that notification for ever, and no later one.

**Cause.** The record leaves them out (shardtide/src/events/post.rs).

**A fix, untried.** Give every record all of S3's fields.

**Test.** [A script](../../tests/regression/events/a-notification-lacks-fields-that-awss-parser-needs.py), which is expected to show it.
