# sites-4: after a rebuild, `mirror --delete` empties keys that nobody left deleted

**Found by** an independent test of the mirror.

**How it showed.** A rebuild with no backup forgot two old masters. One had had a duplicate removed, and the other a delete marker. The mirror deleted both from the copy.

**Cause.** Any event counted against its bytes. That is sound only while the original forgets nothing.

**Fix.** An event from before a rebuild counts only if the key's events account for every version that they mention. Otherwise the copy keeps it, and the key fails if it is current. See [the design](../mirror-safety.md).

**Test.** `mirror_safety::after_a_rebuild_a_mistake_that_was_undone_deletes_nothing`.

**Cost.** An old version that was truly removed just before a rebuild has to be removed from the copy by hand. The events are read up to twice more at each start.
