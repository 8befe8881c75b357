"""With two sound machines one leads, and has every confirmed commit.

In each world of lead_model.py every PostgreSQL crashes, and one machine may stay away. The others then run the packaged
Patroni's own loop, on the stand-ins of who_may_lead.py, until one leads or none has anything more to do.
"""

import itertools
import json
import logging
import sys
import unittest
from datetime import UTC, datetime, timedelta
from functools import cache
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).resolve().parent))
from lead_model import SERVERS, bounds, explore, has, path_to
from who_may_lead import Rig, Role

# isort: split
from shardtide_race import RaceHa

NAMES = "abc"
# It takes two commits for an old primary's WAL to be longer than its successor's.
BOUNDS = bounds("2,1 0,2")
# Each is taken out in turn, and must be missed.
RULES = {
    "15, for operator-4": ("_request_binds", lambda _: True),
    "16, for operator-8": ("_is_healthiest_node", lambda self, *given, **named: super(RaceHa, self)._is_healthiest_node(*given, **named)),
    "17, for operator-9": ("_was_primary", lambda self: super(RaceHa, self)._was_primary()),
    "17, for the third server": ("_position_with_every_commit", lambda self: super(RaceHa, self)._position_with_every_commit()),
}


@cache
def crashes():
    """The WALs, /sync and what is confirmed, with the steps to them. The servers are renumbered in /sync's order."""
    came_from, found = {}, {}
    for world in explore(BOUNDS, came_from, standbys=[1]):
        order = [*world.sync[:2], 3 - sum(world.sync[:2])]
        for away in None, *SERVERS:
            wals = tuple(None if it == away else world.servers[it].wal for it in order)
            # One in the middle of a rewind is no sound machine until it has undone that, which is another world.
            if wals.count(None) <= 1:
                found.setdefault((wals, world.sync._replace(leader=0, standby=1), world.confirmed), world)
    return {crash: path_to(world, came_from) for crash, world in found.items()}


class SomebodyLeads(Rig):
    maxDiff = None

    def setUp(self):
        """Making the stand-ins takes far longer than a race, so one set is used throughout."""
        super().setUp()
        self.founded = dict(self.etcd.keys)
        self.start(NAMES[0])
        self.ha._draw_level_with = lambda _: None
        self.fresh = [(it, dict(vars(it))) for it in (self.ha, self.ha.dcs)]

    def restart(self, name, place):
        for it, fields in self.fresh:
            vars(it).update(fields)
        self.server.name = self.ha.dcs._name = name
        self.server.role, self.server.last_operation = Role.REPLICA, lambda: place
        self.ha._started_at = self.ha._positions_since = self.now

    def decide(self, name, wals, sync, request):
        """What this server has come to after a minute: whether it leads, /sync, and whom it fetches from."""
        self.etcd.keys = dict(self.founded)
        self.etcd["status"] = {"optime": 1}
        self.etcd["sync"] = {"leader": NAMES[sync.leader], "sync_standby": NAMES[sync.standby],
                             "unconfirmed_after": sync.note, "successors": sync.successors}
        if request:
            leader, candidate, hours = request
            when = {"scheduled_at": (datetime.now(UTC) + timedelta(hours=hours)).isoformat()} if hours else {}
            self.etcd["failover"] = {"leader": NAMES[leader], "member": NAMES[candidate]} | when
        for other, wal in enumerate(wals):
            if wal and other != name:
                self.other(NAMES[other], len(wal), wal[-1])
        wal = wals[name]
        self.restart(NAMES[name], len(wal))
        self.server.get_replica_timeline = self.server.replica_cached_timeline = lambda *_: wal[-1]
        self.server.get_history.return_value = [(old, place + 1, "") for place, (old, new) in enumerate(itertools.pairwise(wal)) if old != new]
        for pause in 10, 60, 0:
            if self.leads_after(1):
                return True, sync, None
            self.now += pause
        written = json.loads(self.etcd["sync"])
        note, source = written["unconfirmed_after"], self.source()
        return False, sync._replace(standby=NAMES.index(written["sync_standby"]), note=note and tuple(note)), source and NAMES.index(source)

    def leaders_wal(self, wals, sync, request, order, decide):
        while True:
            before = wals, sync
            for name in (it for it in order if wals[it]):
                leads, sync, source = decide(name, wals, sync, request)
                if leads:
                    return wals[name]
                if source is not None and has(wals[source], wals[name]):
                    wals = tuple(wals[source] if it == name else wals[it] for it in SERVERS)
            if (wals, sync) == before:
                return None

    def failures(self, only_switchovers=False):
        """A switchover is tried only in the nearer worlds."""
        decide = cache(self.decide)
        switchovers = [(*pair, hours) for pair in itertools.permutations(SERVERS, 2) for hours in (0, 5)]
        for requests, most_steps in ([] if only_switchovers else [None], 100), (switchovers, 2):
            nearer = [it for it in crashes().items() if len(it[1]) <= most_steps]
            for ((wals, sync, confirmed), path), request, order in itertools.product(nearer, requests, [(0, 1, 2), (2, 1, 0)]):
                wal = self.leaders_wal(wals, sync, request, order, decide)
                if not (wal and has(wal, confirmed)):
                    yield "a loss" if wal else "nobody leads", path, wals, sync, request

    def test_somebody_leads_who_has_every_commit(self):
        print(len(crashes()), "crashes")
        self.assertEqual(list(itertools.islice(self.failures(), 5)), [])

    def test_each_rule_is_needed(self):
        for rule, (method, without) in RULES.items():
            with self.subTest(rule):
                with patch.object(RaceHa, method, without):
                    failure = next(self.failures(only_switchovers=method == "_request_binds"), [None])
                print(rule, failure)
                self.assertEqual(failure[0], "nobody leads")


if __name__ == "__main__":
    logging.disable()
    unittest.main()
