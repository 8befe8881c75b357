# undo-18: an `add` token's put gets no default lock

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** The key had the same bytes from before the default. The put got 200, and a writer removed its version.

**Cause.** Such a put is taken for a retry, and changed nothing.

**Fix.** Under a default it makes a new version, with that lock, unless the current one has it to within an hour, as after a retry.

**Test.** `test_a_put_of_the_same_bytes_gets_the_default_though_its_token_may_not_overwrite`.

**Cost.** A later put makes a second version of the same blob, as any writer's does.
