# keel-5: an empty detour stops all repair, and fails `/readyz/reads`

**Fixed.** An independent test found it.

**How it shows.** Three new racks have joined for the next change, and hold nothing. They fall silent together with 15 shards of 100, as when a row loses its power. Uploads go on in a detour, and every blob can be read.
But `status` gives a margin of −16, where the worst stripe has −5. Every gateway fails `/readyz/reads`, so a balancer that goes by it serves no read. No change starts, so the dead shards are not rebuilt until somebody retires nodes.
If the new racks stay up, the same fault is repaired within 40 s.

**The promise.** 13: changes start early once failed nodes have held over f/2 shards, unless over 2f are in trouble. Only 15 shards with any data are. 18: `/readyz/reads` answers 200 while a gateway can read and list.

**Cause.** As in [keel-4](keel-4.md), a first detour gives the silent newcomers 26 shards, and never gets a stripe. `Fleet::diagnose` (protocol/src/fleet/evidence.rs, `note_outage`) and `judge` (client/src/readiness.rs) go by the worst volume, even if that is empty.
So the fleet counts as in an outage, in which no change starts by itself.

**Fix.** That of keel-4. Outages and the readiness for reads also go by the usual volumes now ([flow-5](flow-5.md)). The margin still counts an empty detour.

**Test.** [A script](../../tests/regression/health/an-empty-detour-stops-all-repair-and-fails-readyz-reads.py). Its control spares the new racks. CI leaves it out, since it takes over a minute.
