"""Patroni's loop and its client for etcd, as packaged, with stand-ins for PostgreSQL, etcd's server and the clock.

With PLAIN=1 it is the loop of Patroni 5.0.0 alone, which fails the tests of what must not happen.
"""

import base64
import json
import logging
import os
import sys
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import MagicMock, patch

sys.path[:0] = [str(Path(__file__).resolve().parents[4] / "deploy/patroni"), "/usr/lib/shardtide/python"]
import patroni.postgresql  # noqa: F401 - Patroni's modules load only in this order.
from patroni.dcs.etcd3 import Etcd3, PatroniEtcd3Client
from patroni.exceptions import PostgresConnectionException
from patroni.ha import Ha, _MemberStatus
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.misc import PostgresqlRole as Role
from patroni.postgresql.misc import PostgresqlState as State
from patroni.postgresql.mpp import Null
from patroni.postgresql.sync import SYNC_STRICT_PLACEHOLDER, SyncHandler
from shardtide_failover import FailoverHa
from shardtide_ha import SKIPPED, GuardedConfig

PREFIX = "/service/shardtide/"
END = 5000  # Of the last confirmed commit.


def encode(text):
    return base64.b64encode(text.encode()).decode()


def decode(text):
    return base64.b64decode(text).decode()


class Etcd(PatroniEtcd3Client):
    """`stale` is what Patroni's cache still shows, if it is behind."""

    def __init__(self):
        self.keys, self.revision, self.stale = {}, 0, None
        self.is_unreadable = False
        self.named = []  # The standby in each write of /sync.
        self._kv_cache, self._reauthenticate, self.version_prefix, self.http = None, False, "", None

    def __setitem__(self, name, value):
        self.apply({"request_put": {"key": encode(PREFIX + name), "value": encode(value if isinstance(value, str) else json.dumps(value))}})

    def __getitem__(self, name):
        return decode(self.keys.get(encode(PREFIX + name), {}).get("value", ""))

    def __delitem__(self, name):
        del self.keys[encode(PREFIX + name)]

    def holds(self, condition):
        field = {"CREATE": "create_revision", "MOD": "mod_revision", "VALUE": "value"}[condition["target"]]
        return str(self.keys.get(condition["key"], {}).get(field, 0)) == str(condition[field])

    def apply(self, request):
        [(kind, fields)] = request.items()
        self.revision += 1
        answer = {}
        if kind == "request_put":
            self.keys[fields["key"]] = {**fields, "create_revision": "1", "mod_revision": str(self.revision)}
            if decode(fields["key"]) == PREFIX + "sync":
                self.named.append(json.loads(self["sync"])["sync_standby"])
        elif kind == "request_range":
            if self.is_unreadable:
                raise TimeoutError
            answer["kvs"] = [it for key, it in self.keys.items() if key == fields["key"]]
        elif kind == "request_delete_range":
            del self.keys[fields["key"]]
        else:
            answer["succeeded"] = all(map(self.holds, fields["compare"]))
            answer["responses"] = [{"response_txn": self.apply(it)} for it in fields.get("success" if answer["succeeded"] else "failure", [])]
        return answer | {"header": {"revision": str(self.revision)}}

    def api_execute(self, path, _, fields):
        if path.startswith("/lease"):
            return {"ID": "new", "result": {"TTL": "20"}}
        return self.apply({"request_" + path.removeprefix("/kv/"): fields})

    def start_watcher(self):
        pass

    def get_cluster(self, _):
        return [it | {"key": decode(it["key"]), "value": decode(it["value"]), "lease": it.get("lease")} for it in (self.stale or self.keys).values()]


class Rig(unittest.TestCase):
    """The servers are named for what they last were: primary, standby (the synchronous one) and third."""

    def setUp(self):
        self.now, self.etcd, self.answers = 1000, Etcd(), {}
        self.enterContext(patch("time.monotonic", lambda: self.now))
        self.enterContext(patch("time.sleep", lambda seconds: setattr(self, "now", self.now + seconds)))
        self.enterContext(patch("shardtide_failover.Watch", lambda *_: MagicMock(verdict=None, is_sound=False)))
        self.enterContext(patch("shardtide_failover.Disk", lambda _: MagicMock(is_failing=lambda: False)))
        self.etcd["initialize"], self.etcd["status"] = "1234567890", {"optime": END}
        self.etcd["config"] = {"synchronous_mode": True, "synchronous_mode_strict": True}
        self.etcd["sync"] = {"leader": "primary", "sync_standby": "standby"}

    def other(self, name, position=None, timeline=2, role="replica"):
        self.etcd[f"members/{name}"] = {"api_url": f"https://{name}", "conn_url": f"postgres://{name}", "role": role, "state": "running"}
        self.answers[name] = position and {"timeline": timeline, "xlog": {"replayed_location": position}}

    def start(self, name, position=END, role=Role.REPLICA):
        server = self.server = MagicMock(role=role, state=State.RUNNING, sysid="1234567890")
        server.name, server.bootstrapping, server.wal_dir = name, False, self.enterContext(TemporaryDirectory())
        server.data_dir = f"{server.wal_dir}/postgres"
        server.get_history.return_value = []
        server.set_role = lambda it: setattr(server, "role", it)
        server.set_state = lambda it: setattr(server, "state", it)
        server.is_primary = lambda: server.role == Role.PRIMARY
        server.is_healthy = server.is_running
        server.data_directory_empty = server.is_starting = server.check_for_startup = server.was_restored_from_backup = lambda: False
        server.get_replica_timeline = server.replica_cached_timeline = server.get_primary_timeline = lambda *_: 2
        server.last_operation.return_value, server.slots.return_value = position, {}
        server.controldata.return_value = {"Database cluster state": "in production"}
        server.config.check_recovery_conf.return_value = True, False
        server.promote.side_effect = lambda *_: server.set_role(Role.PRIMARY)
        self.waits_for, server.sync_handler = "", SyncHandler(server)
        server.config.set_synchronous_standby_names = lambda it: setattr(self, "waits_for", it or "")
        server.synchronous_standby_names = lambda: self.waits_for

        with patch.object(Etcd3, "get_etcd_client", return_value=self.etcd):
            dcs = Etcd3({"name": name, "scope": "shardtide", "retry_timeout": 9}, Null())
        daemon = MagicMock(postgresql=server, dcs=dcs, failover_priority=1, tags={})
        daemon.nofailover = daemon.nostream = daemon.replicatefrom = daemon.received_sigterm = daemon.site = None
        ha = self.ha = (Ha if os.environ.get("PLAIN") else FailoverHa)(daemon)
        ha.touch_member = ha.process_sync_replication = ha.update_cluster_history = ha._wait_for_new_leader = lambda: None
        ha._sync_replication_slots = lambda _: []
        ha._async_executor.try_run_async = lambda _, job, args=(): job(*args) and None
        ha._rewind = MagicMock()
        ha._rewind.rewind_or_reinitialize_needed_and_possible.return_value = False
        ha.fetch_node_status = lambda it: _MemberStatus.from_api_response(it, self.answers[it.name]) if self.answers[it.name] else _MemberStatus.unknown(it)
        ha.fetch_nodes_statuses = lambda members: list(map(ha.fetch_node_status, members))

    def leads_after(self, seconds):
        for _ in range(seconds):
            self.ha._run_cycle()
            self.now += 1
        return self.server.role == Role.PRIMARY

    def source(self):
        member = self.server.follow.call_args.args[0]
        return member and member.name

    def succeed(self):
        """The standby takes over, and its timeline forks at END."""
        self.start("standby")
        self.assertTrue(self.leads_after(11))
        del self.ha.process_sync_replication
        self.server.get_history.return_value = [(1, END, "")]
        self.server.last_operation.return_value = END + 100

    def stream(self, name, reported, sent, other_senders=(), end=END + 100):
        def query(sql):
            if "flush_lag" in sql:
                return []
            if "sync_priority" in sql:
                return [(name, reported, int(self.waits_for == name)), *other_senders]
            return [(end,)] if "pg_current_wal" in sql else [(name, reported, sent)]

        self.other(name, reported)
        self.server.query = query
        row = {"pid": 1, "application_name": name, "flush_lsn": reported}
        self.server.pg_stat_replication = lambda: [row | {"sync_state": "sync" if self.waits_for == name else "async"}]
        with patch("time.sleep"):
            self.assertTrue(self.leads_after(3))


class WhoMayLead(Rig):
    # roll-4

    def test_a_deposed_primary_with_a_stale_cache_gets_no_key(self):
        for cache_has_the_key in True, False:
            with self.subTest(cache_has_the_key):
                self.setUp()
                self.start("primary", role=Role.PRIMARY)
                without_the_key = dict(self.etcd.keys)
                self.etcd["leader"] = "primary"
                self.etcd.stale = dict(self.etcd.keys) if cache_has_the_key else without_the_key
                self.etcd["sync"] = {"leader": "standby", "sync_standby": "third"}
                del self.etcd["leader"]
                self.assertFalse(self.leads_after(1))
                self.assertEqual(self.etcd["leader"], "")

    def test_nor_does_one_that_its_successor_names_as_its_standby(self):
        self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary"}
        self.start("primary", role=Role.PRIMARY)
        self.assertFalse(self.leads_after(1))

    def test_a_standby_that_got_the_key_but_is_no_longer_named_is_not_promoted(self):
        self.etcd["leader"] = "third"
        self.start("third")
        self.assertFalse(self.leads_after(100))
        self.assertEqual(self.etcd["leader"], "")

    def test_a_primary_that_nobody_has_succeeded_takes_its_key_back(self):
        self.start("primary", role=Role.PRIMARY)
        self.assertTrue(self.leads_after(1))
        self.assertEqual(self.etcd["leader"], "primary")

    # roll-1 and roll-2

    def test_a_primary_that_is_down_gives_up_the_key_and_writes_no_wal(self):
        for role in Role.PRIMARY, Role.DEMOTED:  # After a crash of PostgreSQL, and of the machine.
            with self.subTest(role):
                self.setUp()
                self.etcd["leader"] = "primary"
                self.start("primary", role=role)
                self.server.is_running.return_value = None
                self.assertFalse(self.leads_after(2))
                self.assertEqual(self.etcd["leader"], "")
                self.server.follow.assert_called_once()
                self.server.start.assert_not_called()
                self.ha._rewind.ensure_clean_shutdown.assert_not_called()

    def test_nor_does_it_write_any_once_it_has_a_successor(self):
        self.etcd["leader"], self.etcd["sync"] = "standby", {"leader": "standby", "sync_standby": "third"}
        self.start("primary", END - 1, Role.DEMOTED)
        self.server.is_running.return_value = None
        self.leads_after(1)
        self.ha._rewind.ensure_clean_shutdown.assert_not_called()
        self.assertEqual(self.source(), "standby")

    def test_a_last_primary_never_leads_if_any_is_ahead_or_none_answers(self):
        for standby, third in (END, END), (None, END), (END - 1, END), (None, None):
            with self.subTest((standby, third)):
                self.setUp()
                self.etcd["leader"] = "primary"
                self.other("standby", standby)
                self.other("third", third)
                self.start("primary", END - 1)
                self.assertFalse(self.leads_after(100))

    def test_a_sound_last_primary_leads_once_its_standby_has_answered(self):
        self.other("standby")
        self.other("third", END)
        self.start("primary")
        self.assertFalse(self.leads_after(30))
        self.other("standby", END)
        self.assertTrue(self.leads_after(2))

    def test_any_two_will_do(self):
        for name in "primary", "standby":
            with self.subTest(name):
                self.setUp()
                self.other("third", END)
                self.start(name)
                self.assertTrue(self.leads_after(11))

    def test_a_last_primary_does_not_wait_for_an_empty_standby(self):
        self.other("standby", role="uninitialized")
        self.start("primary")
        self.assertTrue(self.leads_after(11))

    def test_a_standby_that_has_been_down_first_fetches_what_another_has(self):
        for ahead in "primary", "third":
            with self.subTest(ahead):
                self.setUp()
                self.other(ahead, END)
                self.start("standby", END - 1)
                self.assertFalse(self.leads_after(100))
                self.assertEqual(self.source(), ahead)
                self.server.last_operation.return_value = END
                self.assertTrue(self.leads_after(1))

    def test_a_later_timeline_is_ahead(self):
        self.other("third", END - 1, timeline=3)
        self.start("standby")
        self.assertFalse(self.leads_after(100))

    def test_only_a_standby_that_has_run_ever_since_it_caught_up_leads_at_once(self):
        for has_restarted in False, True:
            with self.subTest(has_restarted):
                self.setUp()
                self.etcd["leader"] = "primary"
                self.other("third", END + 1)
                self.start("standby")
                self.server.replication_state.return_value = "streaming"
                self.assertFalse(self.leads_after(1))
                if has_restarted:
                    self.server.is_running.return_value = "another process"
                del self.etcd["leader"]
                self.assertEqual(self.leads_after(1), not has_restarted)

    def test_a_standby_that_takes_no_connection_yet_is_told_whom_to_follow(self):
        self.etcd["leader"] = "primary"
        self.start("third")
        self.server.replication_state.side_effect = PostgresConnectionException("starting up")
        self.leads_after(1)
        self.assertEqual(self.source(), "primary")

    def test_a_server_is_rewound_only_to_the_primary_on_record(self):
        self.start("standby")
        self.ha._rewind.rewind_or_reinitialize_needed_and_possible.return_value = True
        for leader, rewinds in ("third", 0), ("primary", 1):
            self.etcd["leader"] = leader
            self.leads_after(1)
            self.assertEqual(self.ha._rewind.execute.call_count, rewinds)

    def test_a_primary_gives_way_only_if_two_running_standbys_have_stopped_streaming(self):
        streaming, backup = [{"application_name": "third"}], [{"application_name": "pg_basebackup"}]
        for before, after, third, stays in (streaming, backup, END, False), (streaming, streaming, END, True), ([], [], END, True), (streaming, [], None, True):
            with self.subTest((before, after, third)):
                self.setUp()
                self.other("standby", END)
                self.other("third", third)
                self.start("primary", role=Role.PRIMARY)
                for standbys in before, after:
                    self.server.pg_stat_replication.return_value = standbys
                    self.assertTrue(self.leads_after(14))
                self.assertEqual(self.leads_after(15), stays)
                self.assertEqual(self.etcd["leader"], "primary" if stays else "")

    def test_an_operator_can_promote_any_server(self):
        self.etcd["failover"] = {"member": "third"}
        self.start("third", END - 1)
        self.assertTrue(self.leads_after(3))

    # lead-1

    def test_a_standby_confirms_commits_only_once_it_has_joined_the_timeline(self):
        for name in "primary", "third":
            with self.subTest(name):
                self.setUp()
                self.succeed()
                self.assertEqual(self.waits_for, SYNC_STRICT_PLACEHOLDER)
                # The last was sent half a record before the promotion.
                for reported, sent in (END, END), (END + 500, END - 100), (END + 500, END), (END + 500, END + 1):
                    self.stream(name, reported, sent)
                    self.assertEqual(self.waits_for, SYNC_STRICT_PLACEHOLDER)
                    self.assertEqual(json.loads(self.etcd["sync"])["sync_standby"], "primary")
                self.stream(name, END + 100, END + 100)
                self.assertEqual(self.waits_for, name)
                self.assertEqual(json.loads(self.etcd["sync"])["sync_standby"], name)

    def test_a_rewound_primary_can_take_over_from_its_first_commit_on(self):
        self.succeed()
        self.etcd.named.clear()
        self.stream("primary", END + 100, END + 100)
        self.assertEqual(self.waits_for, "primary")
        self.assertLessEqual(set(self.etcd.named), {"primary"})

    # warden-2

    def histories(self):
        return sorted(int(it.stem, 16) for it in Path(self.server.wal_dir).glob("*.history"))

    def test_no_promotion_takes_the_number_of_a_timeline_that_it_has_not_heard_of(self):
        for name, other, skipped in ("standby", "primary", []), ("primary", "standby", [3]), ("standby", "primary", [3, 4]):
            self.other(other, END)
            self.start(name)
            self.assertTrue(self.leads_after(15))
            self.assertEqual(self.histories(), skipped)
            del self.etcd["leader"], self.etcd.call_rpc

    def test_a_server_that_crashes_before_its_promotion_can_start(self):
        self.start("standby")
        for timeline, text in (3, SKIPPED), (4, "2\t0/500\tno recovery target specified\n"), (5, SKIPPED), (6, SKIPPED):
            Path(self.server.wal_dir, f"{timeline:08X}.history").write_text(text)
        self.server.is_running.return_value = None
        self.leads_after(1)
        self.assertEqual(self.histories(), [3, 4])

    def test_a_server_with_no_checkpoint_on_its_timeline_is_not_left_to_pg_rewind(self):
        for timeline, is_rewound in (0, True), (2, True), (3, False):
            self.setUp()
            with patch("patroni.ha.Rewind") as rewind:
                pg_rewind = rewind().pg_rewind
                self.start("standby")
            self.server.controldata.return_value = {"Latest checkpoint's TimeLineID": "2", "Min recovery ending loc's timeline": str(timeline)}
            self.assertEqual((bool(rewind().pg_rewind({})), pg_rewind.called), (is_rewound, is_rewound))

    # warden-5

    def test_a_standby_that_has_heard_of_a_lost_timeline_is_restarted_once(self):
        fork = "2\t0/500\tno recovery target specified\n"
        for text, ancestors, restarts in (fork, [1, 2], 1), (SKIPPED, [1, 2], 0), (fork, [1, 2, 3], 0), (fork, [], 0):
            with self.subTest((text, ancestors)):
                self.etcd["leader"] = "primary"
                self.etcd["members/primary"] = {"conn_url": "postgres://primary", "role": "primary", "state": "running", "timeline": 4}
                self.start("third")
                self.server.config.check_recovery_conf.return_value = False, False
                self.server.get_history.return_value = [(it, END, "") for it in ancestors]
                Path(self.server.wal_dir, "00000003.history").write_text(text)
                self.leads_after(5)
                self.assertEqual(self.server.follow.call_count, restarts)

    # lone-commit

    def test_a_standby_is_set_to_wait_before_it_is_promoted(self):
        for is_strict, is_standby, expected in (True, True, True), (True, False, False), (False, True, False):
            with self.subTest((is_strict, is_standby)):
                self.etcd["config"] = {"synchronous_mode": is_strict, "synchronous_mode_strict": is_strict}
                self.start("third")
                self.leads_after(1)
                folder = Path(self.enterContext(TemporaryDirectory()))
                (folder / "postgresql.conf").touch()
                if is_standby:
                    (folder / "standby.signal").touch()
                self.server.configure_mock(data_dir=str(folder), major_version=150000, available_gucs={"synchronous_standby_names"})
                settings = {"listen": "localhost:7411", "parameters": {}, "authentication": {}, "pgpass": str(folder / "pgpass")}
                with patch.object(ConfigHandler, "pg_version", 150000):
                    config = (ConfigHandler if os.environ.get("PLAIN") else GuardedConfig)(self.server, settings)
                    for configuration in config._server_parameters.copy(), None:  # For a start, and for a reload.
                        config.set_synchronous_standby_names(None)
                        config.write_postgresql_conf(configuration)
                        self.assertEqual(SYNC_STRICT_PLACEHOLDER in (folder / "postgresql.conf").read_text(), expected)

    # sync-gap

    def test_sync_always_names_a_standby_that_has_every_commit(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.stream("third", END + 50, END + 100)
        self.assertEqual((self.waits_for, self.etcd.named[-1]), (SYNC_STRICT_PLACEHOLDER, "primary"))
        self.stream("third", END + 100, END + 100)
        self.assertEqual((self.waits_for, self.etcd.named[-1]), ("third", "third"))
        self.assertNotIn(None, self.etcd.named)

    def test_a_standby_stays_in_sync_for_as_long_as_its_sender_may_confirm_commits(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.stream("third", END + 100, END + 100, other_senders=[("primary", END + 100, 1)])
        self.assertEqual((self.waits_for, self.etcd.named[-1]), (SYNC_STRICT_PLACEHOLDER, "primary"))

    def test_the_next_standby_takes_over_from_its_first_commit_on(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.stream("third", END + 100, END + 100)
        del self.etcd["leader"], self.etcd.call_rpc
        self.start("third", END + 100)
        self.assertTrue(self.leads_after(15))

    def test_a_primary_that_has_not_heard_of_its_successor_names_and_records_nothing(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.other("third", END + 200)
        self.etcd.stale, record = dict(self.etcd.keys), self.etcd["replicated"]
        self.etcd["sync"] = {"leader": "primary", "sync_standby": "standby"}
        self.stream("primary", END + 200, END + 200)
        self.stream("third", END + 200, END + 200)
        self.assertEqual((self.waits_for, self.etcd.named[-1], self.etcd["replicated"]), (SYNC_STRICT_PLACEHOLDER, "standby", record))

    def test_sync_stays_until_postgresql_has_read_its_new_setting(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.server.config.set_synchronous_standby_names = lambda _: None
        self.stream("third", END + 100, END + 100)
        self.assertEqual(self.etcd.named[-1], "primary")

    def test_a_standby_needs_what_was_confirmed_since_it_was_last_considered(self):
        self.succeed()
        self.stream("primary", END + 100, END + 100)
        self.stream("third", END + 50, END + 100)
        self.stream("primary", END + 200, END + 200, end=END + 200)
        self.stream("third", END + 100, END + 200, end=END + 200)
        self.assertEqual(self.etcd.named[-1], "primary")

    # short-wal

    def test_the_record_has_the_timeline(self):
        self.succeed()
        self.server.get_primary_timeline = lambda: 3
        self.stream("primary", END + 100, END + 100)
        self.assertEqual(json.loads(self.etcd["replicated"]), [3, END + 100])

    def test_even_a_standby_that_has_run_all_along_reads_the_record_before_it_leads(self):
        for record, leads in ([2, END], True), ([2, END + 1], False), (None, False):
            with self.subTest(record):
                self.setUp()
                self.etcd["leader"], self.etcd["replicated"] = "primary", record or [2, END]
                self.start("standby")
                self.server.replication_state.return_value = "streaming"
                self.leads_after(1)
                del self.etcd["leader"]
                self.etcd.is_unreadable = not record
                self.assertEqual(self.leads_after(3), leads)
                self.assertEqual(self.etcd["leader"], "standby" if leads else "")

    def leads_after_a_power_cut(self, name, position, seen):
        """The primary last saw its standby at `seen`. The other of the two stays away, and the third is behind."""
        self.setUp()
        self.start("primary", END + 100, Role.PRIMARY)
        del self.ha.process_sync_replication
        self.server.get_history.return_value = []
        self.waits_for = "standby"
        self.stream("standby", seen, END + 100)
        del self.etcd["leader"], self.etcd["members/standby"], self.etcd.call_rpc
        self.other("third", END - 10)
        self.start(name, position)
        return self.leads_after(100)

    def test_a_server_that_has_lost_a_little_wal_waits_for_the_other_and_a_sound_one_does_not(self):
        for name in "primary", "standby":
            with self.subTest(name):
                self.assertFalse(self.leads_after_a_power_cut(name, END - 1, seen=END))
                self.assertTrue(self.leads_after_a_power_cut(name, END, seen=END))

    # Nothing here tells it from a sound one. It catches up from the nodes: see journal/bugs/short-wal.md.

    def test_one_that_has_lost_only_the_last_second_leads(self):
        for name in "primary", "standby":
            with self.subTest(name):
                self.assertTrue(self.leads_after_a_power_cut(name, END - 1, seen=END - 1))


if __name__ == "__main__":
    logging.disable()
    unittest.main()
