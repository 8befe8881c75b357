# crypt-1: a file that is put again with `shardtide put` stays plain

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** A file from before encryption is put again after `upgrade --finish`. The command exits with 0, and the blob stays plain, also on every disk that later takes it over. The same bytes by HTTP or S3 are encrypted, as promise 26 says.

**Cause.** `safe_copy` (shardtide/src/transfer/upload.rs) skips a blob that is stored safely, and `put --to` a key that has those bytes. Neither asks whether it is plain. By reading, the mirror does the same.

**A fix, untried.** Let both pass only a certificate whose stripes all have a key.

**Test.** [A script](../../tests/regression/security/put-of-a-plain-blob-leaves-it-plain.py), which CI leaves out, since it needs a release from before encryption in `$OLD_SHARDTIDE`.
