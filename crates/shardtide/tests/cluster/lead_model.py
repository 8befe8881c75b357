"""A model check of who may lead the ledger: every order of these steps, within the bounds below.

It has no leader key and no clock. So any server may be taken for lost at any moment, and may go on acting on what it
last read. Acknowledgements arrive however late. Disks lose nothing: rules 2 and 6 are for those that do.
"""

import os
import unittest
from collections import deque
from typing import NamedTuple

SERVERS = range(3)
OLD, NEW = "0.3.0", "this"
FLAWS = ["any standby confirms", "the furthest leads", "a later timeline has everything", "a note of the fork, at any time",
         "the note outlasts the wait", "a rewind is undone in silence", "the list outlasts the wait"]


def bounds(usual):
    """How many commits and promotions. A promotion writes a record too. BOUNDS=1,2 takes much longer."""
    return [tuple(map(int, it.split(","))) for it in os.environ.get("BOUNDS", usual).split()]


class Sync(NamedTuple):
    leader: int
    standby: int | None
    # Rule 9's note: no commit beyond this position is confirmed.
    note: tuple | None = None
    # Rule 17's list of the timelines that were claimed since a standby was last named.
    successors: tuple | None = None


class Server(NamedTuple):
    # The timeline of each record. None in the middle of a rewind.
    wal: tuple | None = (1,)
    role: str = "standby"
    # Whether /sync is as it last wrote or read it, so that its next write would succeed.
    is_current: bool = False
    waits_for: int | None = None
    # The standby that it has named in /sync, and has yet to tell PostgreSQL of.
    naming: int | None = None
    acks: tuple = (0, 0, 0)
    # Beyond which it knows that it has confirmed nothing.
    unconfirmed: tuple | None = None
    # The note and its WAL from before a rewind.
    kept: tuple | None = None
    # The timeline that it has claimed.
    claim: int | None = None


class World(NamedTuple):
    servers: tuple
    sync: Sync
    confirmed: tuple = (1,)
    # How many more there may be.
    commits: int = 0
    promotions: int = 0
    timeline: int = 1
    # Whose steps a server may take. Those of 0.3.0 keep no list, and take their timelines in any order.
    releases: tuple = (NEW,)

    def set(self, name, **fields):
        return self._replace(servers=tuple(it._replace(**fields) if n == name else it for n, it in enumerate(self.servers)))

    def write(self, name, sync):
        return self._replace(sync=sync, servers=tuple(it._replace(is_current=n == name) for n, it in enumerate(self.servers)))


def position(wal):
    return wal[-1], len(wal)


def has(wal, part):
    return wal[: len(part)] == part


def primary_steps(world, name, flaw):
    me, sync = world.servers[name], world.sync
    if world.commits:
        yield "writes", world.set(name, wal=me.wal + me.wal[-1:])._replace(commits=world.commits - 1)
    for standby in SERVERS if flaw == "any standby confirms" else [me.waits_for]:
        if standby is not None and not has(world.confirmed, wal := me.wal[: me.acks[standby]]):
            yield "confirms", world._replace(confirmed=wal if has(wal, world.confirmed) else ("forked",))
    if me.naming is not None:
        yield "waits for its standby", world.set(name, waits_for=me.naming, naming=None, unconfirmed=None)
        return
    yield "makes commits wait", world.set(name, waits_for=None)
    if sync.leader == name:
        yield "reads /sync", world.set(name, is_current=True)
    if not me.is_current or me.waits_for is not None:
        return
    fork = position(me.wal[: me.wal.index(me.wal[-1]) or 1]) if flaw == "a note of the fork, at any time" else me.unconfirmed
    if not sync.note and (fork or sync.standby is None):
        yield "notes", world.write(name, sync._replace(note=fork or position(me.wal)))
    for standby in SERVERS:
        has_joined = me.acks[standby] > me.wal.index(me.wal[-1])
        if has_joined and (standby == sync.standby or me.acks[standby] == len(me.wal)):
            note = sync.note if flaw == "the note outlasts the wait" else None
            listed = sync.successors if flaw == "the list outlasts the wait" else None
            yield f"names {standby}", world.write(name, Sync(name, standby, note, listed)).set(name, naming=standby)


def may_name_itself(world, wal, flaw):
    note = world.sync.note
    if flaw == "the furthest leads":
        return all(len(it.wal or ()) <= len(wal) for it in world.servers)
    if flaw == "a later timeline has everything":
        return note and position(wal) >= note
    return note and position(wal[: note[1]]) == note


def promote(world, name, timeline):
    me = world.servers[name]
    return world.set(name, role="primary", wal=(*me.wal, timeline), claim=None, unconfirmed=me.unconfirmed or position(me.wal))


def standby_steps(world, name, flaw):
    me, sync = world.servers[name], world.sync
    is_named = name in sync[:2]
    other = sync.leader if sync.standby == name else sync.standby
    if me.kept and (me.kept[0] != sync.note or not is_named):
        yield "drops its copy", world.set(name, kept=None)
    if me.kept and me.role == "standby" and me.kept[0] == sync.note and is_named:
        deposed = world if flaw == "a rewind is undone in silence" else world.write(name, sync._replace(leader=name, standby=other))
        yield "undoes its rewind", deposed.set(name, wal=me.kept[1], kept=None)
    leader = world.servers[sync.leader]
    if me.role == "standby" and leader.role == "primary" and not (me.wal and has(leader.wal, me.wal)):
        kept = me.kept or ((sync.note, me.wal) if is_named and sync.note and me.wal else None)
        yield "is being rewound", world.set(name, wal=None, kept=kept)
        if not me.wal:
            yield "has been rewound", world.set(name, wal=leader.wal)
    if not me.wal:
        return
    for source, it in enumerate(world.servers):
        if source != name and it.wal and has(it.wal, me.wal):
            wal = it.wal[: len(me.wal) + 1]
            acks = tuple(len(wal) if n == name else old for n, old in enumerate(it.acks))
            yield f"streams from {source}", world.set(name, wal=wal).set(source, acks=acks if it.role == "primary" else it.acks)
    if me.claim:
        if me.claim > me.wal[-1]:
            yield "is promoted", promote(world, name, me.claim)
    elif me.role == "claimed":
        if world.promotions and OLD in world.releases:
            claim = world.timeline + 1
            yield "is promoted by 0.3.0", promote(world, name, claim)._replace(timeline=claim, promotions=world.promotions - 1)
        if world.promotions and me.is_current and sync.successors is not None:
            claim = world.timeline + 1
            after = world.write(name, sync._replace(successors=(*sync.successors, claim))).set(name, claim=claim)
            yield "claims a timeline", after._replace(timeline=claim, promotions=world.promotions - 1)
    elif is_named:
        for release in world.releases:
            taken = Sync(name, other) if release == OLD else Sync(name, other, sync.note, sync.successors or ())
            yield "takes over", world.write(name, taken).set(name, role="claimed", unconfirmed=sync.note)
    elif may_name_itself(world, me.wal, flaw):
        yield "names itself", world.write(name, sync._replace(standby=name))
    elif me.wal[-1] in (sync.successors or ()):
        yield "names itself by its timeline", world.write(name, sync._replace(standby=name, note=(me.wal[-1], me.wal.index(me.wal[-1]) + 1)))


def steps(world, flaw):
    for name, me in enumerate(world.servers):
        for what, after in (primary_steps if me.role == "primary" else standby_steps)(world, name, flaw):
            # Only a primary, or one that is about to be, remembers what it has read.
            yield f"{name} {what}", after.set(name, is_current=False) if after.servers[name].role == "standby" else after
        if me.role != "standby":
            yield f"{name} restarts", world.set(name, **Server(me.wal, kept=me.kept)._asdict())


def is_safe(world):
    """Whoever /sync names may be promoted, now or after undoing a rewind."""
    named = [world.servers[it] for it in world.sync[:2] if it is not None]
    copies = [it.wal for it in named] + [it.kept[1] for it in named if it.kept and it.kept[0] == world.sync.note]
    return all(has(it, world.confirmed) for it in copies if it)


def explore(all_bounds, came_from, flaw=None, standbys=(1, None), releases=(NEW,)):
    """Gives each world, the nearest first."""
    first = Server(role="primary", is_current=True)
    queue = deque(World((first._replace(waits_for=standby), Server(), Server()), Sync(0, standby), (1,), *bounds, releases=releases)
                  for standby in standbys for bounds in all_bounds)
    came_from.update(dict.fromkeys(queue))
    while queue:
        yield (world := queue.popleft())
        for what, after in steps(world, flaw):
            if after not in came_from:
                came_from[after] = world, what
                queue.append(after)


def path_to(world, came_from):
    return [*path_to(came_from[world][0], came_from), came_from[world][1]] if came_from[world] else []


def search(all_bounds, releases, flaw=None):
    """Gives the steps to a loss, if there is one, and the kinds of step that were taken."""
    came_from = {}
    loss = next((it for it in explore(all_bounds, came_from, flaw, releases=releases) if not is_safe(it)), None)
    print(len(came_from), "states")
    return loss and path_to(loss, came_from), {it[1][2:] for it in came_from.values() if it}


class LeadModel(unittest.TestCase):
    def test_no_confirmed_commit_is_lost(self):
        taken = set()
        # With MIXED=1 each step may be either release's, which takes five times as long.
        for releases in [(OLD, NEW)] if os.environ.get("MIXED") else [(OLD,), (NEW,)]:
            loss, kinds = search(bounds("1,1 0,2"), releases)
            self.assertIsNone(loss)
            taken |= kinds
        self.assertLessEqual({"confirms", "names itself", "names itself by its timeline", "undoes its rewind", "takes over"}, taken)

    def test_each_flaw_loses_one(self):
        for flaw in FLAWS:
            with self.subTest(flaw):
                loss, _ = search([(1, 1), (0, 3)], (OLD,), flaw) if "list" not in flaw else search([(1, 1)], (NEW,), flaw)
                print(flaw, loss)
                self.assertTrue(loss)


if __name__ == "__main__":
    unittest.main()
