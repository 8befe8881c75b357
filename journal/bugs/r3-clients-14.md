# r3-clients-14: an older upload replaced a master that was moved onto its key

**Found by** an independent test.

**How it showed.** A draft was on its way when `aws s3 mv` put the master under its key. The draft ended last, and was current. The master had no name left.

**Cause.** A copy had no beginning, since its bytes may be of any age, so nothing counted as older than it. That was meant for a copy onto itself. An `undelete` kept the beginning of the value that it brought back, with the same result.

**Fix.** A copy begins with its commit, or with its upload if it is in parts. So do an `undelete`, and the removal of the newest delete marker. Only a change of metadata keeps the key's beginning. No upload goes *before* any of these, so the older one gets 400.

**Tests.** `test_or_was_a_copy`, and `each_kind_of_write_has_one_place`. [The model clients](../one-place-for-each-write.md#the-generated-test) find it in 0.3.0. `test_it_replaces_copies_its_own_bytes_and_a_deletion` asserted the bug, and has lost its two copies.

**Cost.** An upload gets 400 if other bytes are copied onto its key meanwhile, however old they are.

**Left.** A rebuild knows of a marker's removal as a beginning only from its backup. It ends all uploads in parts anyway.
