# usage-7: an overwrite in a suspended bucket deletes the copy's key

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** Editors kept overwriting six keys in a bucket whose versioning was suspended. Nobody deleted anything. `mirror --delete` deleted some of those keys at the copy, put an old draft over others, and exited with 0. They stay so until the next run. By reading, the draft needs no `--delete`, and with versioning enabled a put and a prompt removal of the version before it do the same.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): only what an event shows to have been deleted goes, and exit 0 means that the copy has what the original had, or something later.

**Cause.** `list_versions` in `crates/gateway/src/objects.rs` lists a key's versions, and then looks each up. It leaves out one that has gone in between, but doesn't add the one that replaced it. So the API shows the key empty, or with an older version on top, as it never was. `Planner::plan` takes an empty key and any earlier overwrite for a deletion. `KeyRun::finish` then reads again and sees that steps are left, but leaves them to an event, which a single run never reads.

**Suggested fix.** Have the ledger give a page with its attributes in one snapshot. Or list again whenever a lookup finds its version gone, and answer 503 in the end.

**Test.** [The script](../../tests/regression/mirror/an-overwrite-in-a-suspended-bucket-deletes-the-copys-key.py).
