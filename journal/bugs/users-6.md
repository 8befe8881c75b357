# users-6, users-8: a scope's refusal misleads, a slip in one passes, and `stat` takes no key

**Fixed. Found by** an independent trial of the manual.

| how it showed | now |
| --- | --- |
| "that is outside the scope of the token pa: s3://reels/showA/" read as if that prefix had been refused | "…of the token pa, which covers only s3://reels/showA/" |
| `token create --scope porj1` said nothing | It notes that there is no such bucket. It still makes the token, since that may be meant to make the bucket. With `--secret-file`, or if the buckets can't be listed, there is no note |
| `stat` refused an `s3://` key | It shows the key's current blob |

**Tests.** `a_scope_is_checked_for_slips_and_its_refusal_says_what_it_covers` and `stat_takes_a_key_as_it_does_an_id`.
