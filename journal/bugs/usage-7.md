# usage-7: an overwrite in a suspended bucket deletes the copy's key

**Found by** an independent test of the clients and connectors. **Fixed.**

**How it showed.** Editors kept overwriting six keys in a bucket whose versioning was suspended. Nobody deleted anything. `mirror --delete` deleted some of those keys at the copy, put an old draft over others, and exited with 0. They stay so until the next run. By reading, the draft needs no `--delete`, and with versioning enabled a put and a prompt removal of the version before it do the same.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): only what an event shows to have been deleted goes, and exit 0 means that the copy has what the original had, or something later.

**Cause.** `list_versions` in `crates/gateway/src/objects.rs` lists a key's versions, and then looks each up. It leaves out one that has gone in between, but doesn't add the one that replaced it. So the API shows the key empty, or with an older version on top, as it never was. `Planner::plan` takes an empty key and any earlier overwrite for a deletion. `KeyRun::finish` then reads again and sees that steps are left, but leaves them to an event, which a single run never reads.

**Fix.** If the newest version is the null one, the gateway looks up whichever is null by then. If any other newest version has gone, it lists again. For an original on 0.2.0, the mirror also asks for the current object before it acts on a key that seems to have gone back.

**Cost.** One more request for a deletion or a rollback in a bucket with versions.

**Tests.** `mirror_safety::a_busy_original_misleads_no_run`, and [the script](../../tests/regression/mirror/an-overwrite-in-a-suspended-bucket-deletes-the-copys-key.py).
