# usage-5: `get -r` overwrites a renamed master, and exits with 0

**Found by** an independent test of the clients and connectors. **Fixed.** It came with the fixes after 0.2.0.

**How it showed.** `get -r` had fetched `cut.mov`. Between two pages a render was renamed to `cut-new.mov`. After the last page an editor renamed `cut.mov` to `cut-old.mov`, and the render to `cut.mov`. The command fetched `cut.mov` again, over the master, left out `cut-old.mov` and exited with 0. That gap lasts until the last page's files have all begun, which can be hours.

**The promise.** [moving.md](../../docs/moving.md#moving-out): an object that is renamed meanwhile is fetched under one of its names, or the command exits with 75.

**Cause.** After the last page, `Walk::look_for_moves` in `crates/shardtide/src/walk.rs` follows only bytes that were still to come. So it follows the render, but not the master. `get_folder` in `transfer/get_objects.rs` then takes a file that it has fetched twice for sound, and doesn't ask where its first bytes have gone.

**Fix.** Bytes count as fetched only if their file still has them. For the others the command asks where they have gone, and exits with 75 if that is within the folder.

**Cost.** The list of fetched files is read once more.

**Test.** [The script](../../tests/regression/commands/get-r-overwrites-a-renamed-master-and-exits-0.py).
