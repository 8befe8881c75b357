# tokens-also: four ways round a lock, a scope or the log

**Found by** an independent test of tokens, which saw each once. The tests are in `limits_and_record.py`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The access log gave `by` for an expired token. | The name was noted before the expiry was checked. | The check comes first. | `test_the_access_log_names_no_expired_token` |
| A new token, whose scope was a deleted bucket's name, brought back the earlier owner's objects. | A scope is a name. | `Grant::is_later_than` had ended that already. | `test_a_new_scope_reaches_nothing_of_a_deleted_bucket` |
| An `add` token made a deleted bucket again, so an undelete restored into one with no Object Lock. | A new bucket drops its namesake's settings. | Only an admin can do so while one with Object Lock can be brought back. | `test_a_deleted_bucket_comes_back_with_its_object_lock` |
| An `add` token avoided a default for compliance by asking for seconds of governance. | A put's own retention replaced the default. S3 has a permission for that, and here every uploader could. | Unless it is an admin's, a put that asks for less gets both. | `test_no_uploader_avoids_a_default_for_compliance` |

Refusing the last put would stop a tool that has always asked for less. A default for governance can still be replaced, as in S3.

**Cost.** An upload that asks for just the default, and takes over an hour, is locked from its end. The last two rules begin at `upgrade --finish`.
