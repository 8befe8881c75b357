# keel-4: a detour is dealt to new nodes in the racks that are away

**Fixed.** An independent test found it.

**How it shows.** Each rack has a node that has joined for the next change, as is usual for days before one. Two racks freeze, or are cut off. The detour gives f shards to the newcomer in each of them, so it takes no stripe, and a second one opens.
That upload takes 4 to 5 s, and not 3. Each such outage uses two of the epoch's four detours, so in the third every upload gets 503 until the racks return or are replaced. Without the newcomers all four are ridden out.
The useless volumes never close, and count towards the fleet's limit.

**The promise.** 6: with over f shards down, and up to 2f, uploads move to the other nodes within about 3 s. A detour is "a new volume on the nodes that answer".

**Cause.** A gateway names only nodes that have slices (`in_use`, client/src/readiness.rs). `open_detour` (coordinator/src/detours.rs:26) adds those that have been unheard for 2 s, but it does so before its probes, when the outage is about 1 s old.
So a node with no slice is never probed, and `plan_detour` takes it for sound. As the only candidate in its rack, it then gets all of that rack's share.

**Elsewhere,** by reading. The same goes for a node that was replaced, and is back. With enough such nodes away, the empty volume has over 2f shards down. That counts as an outage, so no change starts by itself, and `/readyz/reads` fails on every gateway.

**Fix.** The coordinator also probes every node in a suspect's domain, and every node that has no slice of a usual volume. The first try probed only those with no slice at all. That failed in the second outage, when the newcomers had slices of the first detour, which no gateway was writing to.
All four outages now take 3.1 s.

**Test.** [A script](../../tests/regression/changes/a-detour-is-dealt-to-new-nodes-in-the-racks-that-are-away.py). Its control has no newcomers. CI leaves it out, since it is a race.
