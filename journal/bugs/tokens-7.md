# tokens-7: an `add` token locked its upload, and another's blob, for 99 years

**Found by** an independent test of tokens.

**How it showed.** The bucket's default was a day of governance. The token asked for compliance in a put and in a copy, and no admin could remove either. The events showed plain puts.

**Cause.** Only the cluster's `longest-lock` limited a lock, and that is 100 years.

**Fix.** The ledger asks `Grant::may_lock` wherever a retention is set. Unless the token is an admin's, compliance lasts no longer than the bucket's default for compliance, or than the token's own `--longest-lock`, plus 15 minutes for the client's clock. A put's event gives its lock.

| option | why not |
| --- | --- |
| a shorter `longest-lock` | one bucket of masters needs ten years, and then every uploader has them in every bucket |
| the bucket's default alone | a backup tool sets its own retention, in a bucket with no default |
| limit old tokens like new ones | the upgrade would stop such a tool. So an old token is held to a bucket's default, and has no limit where there is none |

**Tests.** The class `Locks` in `limits_and_record.py`, and `a_token_from_before_the_limits_is_held_only_to_a_buckets_default`.

**Cost.** A field in a grant, so the rule begins at `upgrade --finish`. No further call or read. A refused put has sent its body.
