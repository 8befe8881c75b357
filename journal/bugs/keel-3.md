# keel-3: no gateway is ready for `dead-after`, though a detour would take uploads

**Open.** An independent test found it.

**How it shows.** Over f shards die, and at most 2f, while no upload is under way. Every gateway fails `/readyz` from when its probes notice until the nodes count as dead: 6 s with the default, and 29 s with `dead-after` at 30 s.
A balancer that goes by `/readyz`, and has no last resort, sends no upload meanwhile. One upload that gets past it succeeds, and makes every gateway ready.

**The promise.** 6: with over f shards down, and up to 2f, uploads move to the other nodes within about 3 s. 18: `/readyz` recovers with no traffic.

**Cause.** Only an upload calls `volumes_to_write`, and so asks for a detour. `has_a_volume` (client/src/readiness.rs:230) allows for a detour that has yet to open only by the coordinators' diagnosis, which takes `dead-after`.

**A fix, untried.** Have `check_nodes` ask for a detour when no volume will do. That uses one of an epoch's four even in an idle cluster. Or count the gateway as ready if it could plan a detour round the nodes that it can't reach, and the coordinators have not heard them either.

**Test.** [A script](../../tests/regression/health/no-gateway-is-ready-for-dead-after-though-a-detour-would-take-uploads.py). Its control sends one upload past the balancer.
