"""What the packaged Patroni does by itself about a fault: rules 9 to 17, on the stand-ins of who_may_lead.py."""

import json
import logging
import shutil
import subprocess
import sys
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import MagicMock, patch

import psycopg2

sys.path.insert(0, str(Path(__file__).resolve().parent))
from who_may_lead import END, SYNC_STRICT_PLACEHOLDER, Rig, Role, encode

# isort: split
from shardtide_ha import GuardedConfig
from shardtide_watch import ASK_EVERY, Reading, Suspicion, Watch, grow_and_read

PROMPT = Reading(True, 0.002)


class Verdicts(unittest.TestCase):
    def seconds_to_verdict(self, answer, commit, own_answer=0.001, own_sync=0.002, elapsed=ASK_EVERY):
        """`answer` and `commit` are how long each takes, over and over."""
        def reading(takes, now):
            return Reading(now // takes > (now - elapsed) // takes, min(now, takes))

        suspicion = Suspicion()
        for now in (elapsed * it for it in range(1, 1000)):
            suspicion.note(elapsed, reading(answer, now), reading(commit, now), own_answer, own_sync)
            if suspicion.verdict():
                return now

    def test_a_primary_that_is_silent_late_or_hung_is_lost(self):
        self.assertEqual(self.seconds_to_verdict(1e9, 1e9), 3)
        self.assertEqual(self.seconds_to_verdict(0.001, 1e9), 6)
        self.assertEqual(self.seconds_to_verdict(0.001, 1), 6)

    def test_one_that_is_only_busy_is_not(self):
        self.assertIsNone(self.seconds_to_verdict(0.3, 0.3))
        self.assertIsNone(self.seconds_to_verdict(2, 0.3))
        suspicion = Suspicion()
        for _ in range(100):
            for waited in range(20):
                suspicion.note(ASK_EVERY, PROMPT, Reading(False, waited * ASK_EVERY), 0, 0)
                self.assertIsNone(suspicion.verdict())
            suspicion.note(ASK_EVERY, PROMPT, PROMPT, 0, 0)

    def test_a_standby_that_is_no_better_has_no_say(self):
        self.assertIsNone(self.seconds_to_verdict(0.001, 1, own_sync=0.3))
        self.assertIsNone(self.seconds_to_verdict(0.001, 3.9, own_sync=1))
        self.assertIsNone(self.seconds_to_verdict(0.001, 1e9, own_sync=1e9))
        self.assertIsNone(self.seconds_to_verdict(1e9, 1e9, own_answer=1))
        self.assertIsNone(self.seconds_to_verdict(1e9, 1e9, elapsed=10))

    def test_one_that_is_slow_has_a_say_once_the_primary_is_four_times_as_slow(self):
        self.assertEqual(self.seconds_to_verdict(0.001, 1e9, own_sync=1), 10)

    def watch(self, commits_until=1e9, flush_lag=0, receives=True, own_disk_fails=False, says_disk_fails=False):
        """Runs the watch's own loop for 12 s, and gives its verdict, and whether it would copy from that primary."""
        watch, ticks = Watch("third", {}, {}, MagicMock(is_failing=lambda: own_disk_fails), lambda: None), [0]

        def tick(_):
            ticks[0] += ASK_EVERY
            watch._own.row = ticks[0] if receives else 0
            return ticks[0] > 12

        def commit():
            return PROMPT if ticks[0] < commits_until else Reading(False, ticks[0] - commits_until)

        watch.ended, watch._commit.row, watch.says_disk_fails = MagicMock(wait=tick), (flush_lag,), says_disk_fails
        watch._probes = [MagicMock(read=it) for it in (lambda: PROMPT, commit, lambda: PROMPT, lambda: PROMPT)]
        with patch("time.monotonic", lambda: ticks[0]):
            watch.run()
        return bool(watch.verdict), watch.is_sound

    def test_an_old_lag_does_not_excuse_a_primary_that_hangs(self):
        """operator-1"""
        self.assertEqual(self.watch(), (False, True))
        for lag in 0.6, 60:
            self.assertEqual(self.watch(commits_until=1, flush_lag=lag), (True, False))

    def test_a_primary_whose_disk_fails_is_lost_only_to_a_standby_whose_own_works(self):
        """operator-2"""
        self.assertEqual(self.watch(says_disk_fails=True), (True, False))
        self.assertEqual(self.watch(says_disk_fails=True, own_disk_fails=True), (False, False))
        self.assertEqual(self.watch(commits_until=1, own_disk_fails=True), (False, False))

    def test_a_primary_that_commits_and_sends_nothing_is_lost(self):
        """operator-5"""
        self.assertEqual(self.watch(receives=False), (True, True))
        self.assertEqual(self.watch(receives=False, own_disk_fails=True), (False, True))

    def test_a_full_disk_fails_its_probe(self):
        with TemporaryDirectory() as folder:
            file = Path(folder, "growth")
            grow_and_read(file)
            file.symlink_to("/dev/full")
            self.assertRaisesRegex(OSError, "No space", grow_and_read, file)
            self.assertFalse(list(Path(folder).iterdir()))


class Repairs(Rig):
    def sync(self):
        return json.loads(self.etcd["sync"])

    def follow(self, name):
        self.etcd["leader"] = "primary"
        self.etcd["members/primary"] = {"conn_url": "postgres://primary", "role": "primary", "state": "running", "version": "5.0.0"}
        self.start(name)
        self.server.replication_state.return_value = "streaming"
        self.assertFalse(self.leads_after(1))

    # Rule 10

    def lose_primary(self, name="standby", other="third", accuses="primary"):
        self.follow(name)
        self.other(other, END)
        self.answers[other]["tags"] = {"lost_primary": accuses}
        self.ha._watch.verdict = "it doesn't answer"

    def test_the_standby_takes_over_once_both_have_lost_the_primary(self):
        self.lose_primary()
        self.assertEqual(self.ha.get_effective_tags(), {"lost_primary": "primary"})
        self.leads_after(1)
        self.assertEqual((self.etcd["leader"], self.sync()["leader"], self.sync()["sync_standby"]), ("standby", "standby", "primary"))
        self.assertTrue(self.leads_after(1))
        self.assertEqual(self.waits_for, SYNC_STRICT_PLACEHOLDER)

    def test_nothing_less_ends_the_lease(self):
        def name_the_third_unseen():
            self.etcd.stale = dict(self.etcd.keys)
            self.etcd["sync"] = {"leader": "primary", "sync_standby": "third"}

        for why, spoil in {
            "it hasn't lost it": lambda: setattr(self.ha._watch, "verdict", None),
            "the third hasn't": lambda: self.answers["third"].pop("tags"),
            "the third has lost another": lambda: self.answers["third"].update(tags={"lost_primary": "standby"}),
            "the third is silent": lambda: self.answers.update(third=None),
            "there is no third": lambda: self.etcd.__delitem__("members/third"),
            "it isn't synchronous": lambda: self.etcd.__setitem__("sync", {"leader": "primary", "sync_standby": "third"}),
            "it no longer is": name_the_third_unseen,
            "it lacks WAL": lambda: self.etcd.__setitem__("replicated", [2, END + 1]),
            "it has restarted": lambda: self.server.configure_mock(**{"is_running.return_value": 2, "replication_state.return_value": None}),
        }.items():
            with self.subTest(why):
                self.setUp()
                self.lose_primary()
                spoil()
                self.assertFalse(self.leads_after(15))
                self.assertEqual(self.etcd["leader"], "primary")

    def test_a_request_of_the_operator_delays_a_takeover_and_no_more(self):
        """operator-3"""
        for request in {"leader": "primary", "member": "standby"}, {"member": "third"}, {"leader": "primary", "scheduled_at": "2001-01-01T00:00:00Z"}:
            with self.subTest(request):
                self.setUp()
                self.lose_primary()
                self.etcd["failover"] = request
                self.leads_after(2)
                self.assertEqual(self.etcd["leader"], "primary")
                self.leads_after(2)
                self.assertEqual(self.etcd["leader"], "standby")

    def test_a_third_server_that_is_being_copied_has_its_say_but_one_that_has_died_has_none(self):
        for state, leader in ("creating replica", "standby"), ("running", "primary"):
            self.setUp()
            self.lose_primary()
            self.answers["third"] = None
            self.etcd["members/third"] = json.loads(self.etcd["members/third"]) | {"state": state, "tags": {"lost_primary": "primary"}}
            self.leads_after(1)
            self.assertEqual(self.etcd["leader"], leader)

    def test_a_standby_hears_what_the_primary_says_of_its_disk(self):
        self.follow("standby")
        self.ha._disk.is_failing = lambda: True
        self.etcd["members/primary"] = json.loads(self.etcd["members/primary"]) | {"tags": self.ha.get_effective_tags()}
        self.leads_after(1)
        self.assertIs(self.ha._watch.says_disk_fails, True)

    # Rule 17

    def test_sync_lists_each_claimed_timeline_until_a_standby_is_named(self):
        self.lose_primary()
        self.leads_after(1)
        self.assertEqual(self.sync()["successors"], [])
        self.assertTrue(self.leads_after(1))
        self.assertEqual(self.sync()["successors"], [3])
        del self.etcd["leader"], self.etcd.call_rpc
        self.succeed()
        self.assertEqual(self.sync()["successors"], [3, 4])
        self.stream("primary", END + 100, END + 100)
        self.assertNotIn("successors", self.sync())

    def test_a_successor_fetches_what_another_has_only_until_it_is_promoted(self):
        for successors, source in ([], "third"), ([3], "third"), ([2], None), (None, None):
            self.setUp()
            self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary", "successors": successors}
            self.other("third", END + 1)
            self.start("standby")
            self.assertFalse(self.leads_after(100))
            self.assertEqual(self.source(), source)

    # Rule 11

    def test_a_late_standby_gives_way_only_to_a_prompt_one_that_has_every_commit(self):
        for lags, flushed, expected in (
            ((1, 0.01), END + 100, "third"), ((1, 0), END + 100, "third"),
            ((1, 0.01), END + 99, "primary"), ((1, 0.5), END + 100, "primary"), ((0.3, 0.01), END + 100, "primary"),
        ):
            with self.subTest((lags, flushed)):
                self.setUp()
                self.succeed()
                self.stream("primary", END + 100, END + 100)
                self.other("third", flushed)
                at = {"primary": END + 100, "third": flushed}

                def query(sql, lags=lags, at=at):
                    if "flush_lag" in sql:
                        return list(zip(at, lags, at.values(), strict=True))
                    if "sync_priority" in sql:
                        return [(name, place, int(self.waits_for == name)) for name, place in at.items()]
                    return [(END + 100,)] if "pg_current_wal" in sql else [(name, place, END + 100) for name, place in at.items()]

                self.server.query = query
                self.server.pg_stat_replication = lambda at=at: [
                    {"pid": 1, "application_name": name, "flush_lsn": place, "sync_state": "sync" if self.waits_for == name else "async"}
                    for name, place in at.items()
                ]
                self.leads_after(2)
                self.assertEqual(self.waits_for, "primary")
                self.leads_after(5)
                self.assertEqual(self.sync()["sync_standby"], expected)
                self.assertEqual(self.waits_for, expected)

    # Rule 12

    def test_a_successor_first_fetches_what_the_third_has(self):
        self.lose_primary()
        self.answers["third"]["xlog"]["replayed_location"] = END + 1
        self.server.query.return_value = [("third",)]
        self.leads_after(1)
        self.server.follow.side_effect = lambda *_, **__: self.server.last_operation.configure_mock(return_value=END + 1) or True
        self.assertTrue(self.leads_after(1))
        self.assertEqual((self.source(), self.server.last_operation()), ("third", END + 1))

    # Rule 13, for public-13

    def is_copied_anew(self, each_second=lambda: None, **server):
        self.setUp()
        self.follow("third")
        self.ha._watch.is_sound, self.ha._do_reinitialize = True, MagicMock()
        self.server.configure_mock(**{"replication_state.return_value": None} | server)
        for _ in range(30):
            each_second()
            self.leads_after(1)
        return self.ha._do_reinitialize.call_count

    def test_a_standby_that_reaches_a_sound_primary_and_stands_still_is_copied_anew(self):
        self.assertEqual(self.is_copied_anew(), 1)
        self.assertEqual(self.is_copied_anew(**{"is_running.return_value": None}), 1)

    def test_no_other_is(self):
        self.assertFalse(self.is_copied_anew(**{"replication_state.return_value": "streaming"}))
        self.assertFalse(self.is_copied_anew(**{"get_replication_connection_cursor.side_effect": psycopg2.OperationalError}))
        self.assertFalse(self.is_copied_anew(lambda: self.server.last_operation.configure_mock(return_value=END + self.now)))
        self.assertFalse(self.is_copied_anew(lambda: setattr(self.ha._watch, "is_sound", False)))
        self.assertFalse(self.is_copied_anew(lambda: self.etcd.__setitem__("sync", {"leader": "standby", "sync_standby": "third"})))

    # Rule 14, for operator-5

    def strand(self, name, copy, has_room=True):
        """`copy` stands for pg_basebackup. It gives what the copies hold, with nothing that is discarded."""
        self.setUp()
        self.follow(name)
        data = self.data = Path(self.server.data_dir)
        data.mkdir()
        (data / "page").write_text("old")
        (data / "postgresql.auto.conf").write_text("own")
        self.server.data_directory_empty = lambda: not data.exists()
        self.server.remove_data_directory = lambda: shutil.rmtree(data, ignore_errors=True)
        self.server.get_postgres_role_from_data_directory.return_value = Role.REPLICA
        self.server.replication_state.return_value = None
        self.ha._watch.is_sound, self.ha._has_room_for_copy = True, lambda: has_room
        self.ha._make_copy = MagicMock(side_effect=lambda *_: self.server.remove_data_directory() or copy())

    def pages(self):
        return {it.parent.name: it.read_text() for it in self.data.parent.glob("*/page")}

    def copy_whole(self):
        self.data.mkdir()
        (self.data / "page").write_text("new")
        (self.data / "postgresql.auto.conf").write_text("the primary's")
        return True

    def test_a_copy_stays_while_it_is_replaced_and_is_back_if_that_fails(self):
        for name in "standby", "third":
            self.strand(name, lambda: self.assertEqual(self.pages(), {"postgres.replaced": "old"}))
            self.leads_after(30)
            self.ha._make_copy.assert_called_once()
            self.assertEqual(self.pages(), {"postgres": "old"})

    def test_it_is_gone_before_a_whole_one_starts(self):
        self.strand("standby", self.copy_whole)
        started_with = []
        self.server.follow.side_effect = lambda *_, **__: started_with.append(self.pages())
        self.leads_after(30)
        self.assertEqual(started_with[-1], {"postgres": "new"})
        self.assertNotIn({"postgres": "new", "postgres.replaced": "old"}, started_with)

    def test_after_a_power_cut_the_old_one_is_back_unless_the_new_one_was_whole(self):
        for is_whole in False, True:
            self.strand("standby", None)
            self.data.rename(f"{self.data}.replaced")
            if is_whole:
                self.copy_whole()
            del self.etcd["leader"]
            self.leads_after(1)
            self.assertEqual(self.pages(), {"postgres": "new" if is_whole else "old"})

    def test_a_copy_is_given_up_once_its_source_has_lost_the_lead(self):
        for leader, ends in ("primary", False), ("standby", True), (None, True):
            def hang(leader=leader):
                self.etcd["leader"] = leader or ""
                if not leader:
                    del self.etcd["leader"]
                self.ha.load_cluster_from_dcs()
                self.ha.handle_long_action_in_progress()

            self.strand("third", hang)
            self.leads_after(30)
            self.assertEqual(self.server.cancellable._kill_process.called, ends)

    def test_without_room_a_copy_goes_first_only_while_the_other_two_confirm_commits(self):
        for name, other, position, goes in (
            ("third", "standby", END + 1, True), ("third", "standby", END, False), ("third", "standby", None, False), ("standby", "third", END + 1, False),
        ):
            with self.subTest((name, position)):
                self.strand(name, self.copy_whole, has_room=False)
                self.etcd["members/primary"] = json.loads(self.etcd["members/primary"]) | {"timeline": 2}
                self.other(other, position)
                self.leads_after(100)
                self.assertEqual(self.pages(), {"postgres": "new" if goes else "old"})

    def test_a_server_starts_with_its_own_settings_after_a_copy_or_a_rewind(self):
        """operator-7"""
        def rewind_twice():
            self.server.controldata.return_value = {}
            self.ha._pg_rewind = lambda _: (self.data / "postgresql.auto.conf").write_text("the primary's")
            self.ha._rewind_undoably({})
            self.ha._rewind_undoably({})

        for replace in lambda: self.leads_after(30), rewind_twice:
            self.strand("third", self.copy_whole)
            replace()
            config = MagicMock(spec=GuardedConfig, _postgresql=self.server, recovery_conf_exists=lambda: False)
            with patch("patroni.postgresql.config.ConfigHandler.write_postgresql_conf"):
                for expected in "own", "altered":
                    GuardedConfig.write_postgresql_conf(config, {})
                    self.assertEqual((self.data / "postgresql.auto.conf").read_text(), expected)
                    (self.data / "postgresql.auto.conf").write_text("altered")

    # Rule 9

    def lose_successor(self, has_confirmed=False):
        self.succeed()
        self.server.get_history.return_value = [(2, END, "")]
        self.server.get_primary_timeline, self.server.query.return_value = lambda: 3, []
        self.server.last_operation.return_value = END + (16 << 20)
        self.leads_after(1)
        if has_confirmed:
            self.stream("third", END + 100, END + 100)
            del self.etcd["members/third"]
        del self.etcd["leader"], self.etcd.call_rpc

    def test_a_complete_server_leads_however_much_its_successor_never_confirmed(self):
        """warden-4"""
        for name, position, leads in ("primary", END, True), ("third", END, True), ("primary", END - 1, False), ("third", END - 1, False):
            with self.subTest((name, position)):
                self.setUp()
                self.lose_successor()
                self.other({"primary": "third", "third": "primary"}[name], END - 1 if name == "primary" else None)
                self.start(name, position)
                self.assertEqual(self.leads_after(100), leads)

    def test_the_note_goes_before_the_first_commit_is_confirmed(self):
        self.lose_successor(has_confirmed=True)
        self.assertNotIn("unconfirmed_after", self.sync())
        self.start("primary", END)
        self.assertFalse(self.leads_after(100))

    def test_a_later_timeline_does_not_pass_for_the_noted_position(self):
        for fork, leads in (END - 1, False), (END, True):
            self.setUp()
            self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary", "unconfirmed_after": [1, END]}
            self.start("third", END + 100)
            self.server.get_history.return_value = [(1, fork, "")]
            self.assertEqual(self.leads_after(100), leads)

    def start_alone(self):
        self.etcd["sync"], self.etcd["leader"] = {"leader": "primary", "sync_standby": None}, "primary"
        self.start("primary", role=Role.PRIMARY)
        del self.ha.process_sync_replication
        self.server.sync_handler._checkpointer_applied = lambda: True
        self.server.query = lambda sql: [(END,)] if "pg_current_wal" in sql else []

    def test_a_complete_standby_leads_though_sync_has_yet_to_name_one(self):
        """sync-gap"""
        for position, leads in (END, True), (END - 1, False):
            self.setUp()
            self.start_alone()
            self.leads_after(2)
            del self.etcd["leader"], self.etcd.call_rpc
            self.other("third", END - 1)
            self.start("standby", position)
            self.assertEqual(self.leads_after(100), leads)

    def test_the_first_standby_is_named_before_it_confirms_a_commit(self):
        self.start_alone()
        self.stream("standby", END - 1, END, end=END)
        self.assertEqual((self.waits_for, self.sync()["sync_standby"]), (SYNC_STRICT_PLACEHOLDER, None))
        self.stream("standby", END, END, end=END)
        self.assertEqual((self.waits_for, self.sync()["sync_standby"]), ("standby", "standby"))

    def test_nothing_is_noted_while_commits_may_not_wait(self):
        self.start_alone()
        self.server.sync_handler._checkpointer_applied = lambda: False
        self.leads_after(5)
        self.assertNotIn("unconfirmed_after", self.sync())

    def begin_rewind(self):
        self.etcd["leader"], self.etcd["sync"] = "standby", {"leader": "standby", "sync_standby": "primary", "unconfirmed_after": [2, END]}
        self.start("primary")
        page = Path(self.server.data_dir, "page")
        page.parent.mkdir()
        page.write_text("whole")
        self.server.cancellable.call = subprocess.call
        self.server.get_postgres_role_from_data_directory.return_value = Role.REPLICA
        self.leads_after(1)
        self.ha._rewind_in_place = lambda _: page.write_text("mixed") and False
        self.ha._rewind_undoably({})
        self.leads_after(1)
        return page

    def test_a_rewind_is_undone_if_the_successor_is_lost(self):
        """lead-1b"""
        page = self.begin_rewind()
        self.assertEqual(page.read_text(), "mixed")
        del self.etcd["leader"]
        self.leads_after(1)
        self.assertEqual((page.read_text(), self.sync()["leader"]), ("whole", "primary"))

    def test_but_not_once_that_may_have_confirmed_a_commit(self):
        for is_seen in True, False:
            self.setUp()
            page = self.begin_rewind()
            del self.etcd["leader"]
            self.etcd.stale = None if is_seen else dict(self.etcd.keys)
            self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary"}
            self.leads_after(1)
            self.assertEqual(page.read_text(), "mixed")
            self.assertEqual(bool(list(page.parents[1].glob("*.kept-*"))), not is_seen)

    def test_a_server_forgets_a_timeline_that_confirmed_nothing_unless_it_is_half_rewound(self):
        for is_mixed in False, True:
            self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary", "unconfirmed_after": [2, END]}
            self.start("primary")
            history = Path(self.server.wal_dir, "00000003.history")
            history.write_text("2\t0/500\tno recovery target specified\n")
            if is_mixed:
                Path(f"{self.server.data_dir}.rewinding").touch()
            self.server.is_running.return_value, self.server.controldata.return_value = None, {"Latest checkpoint's TimeLineID": "2"}
            self.leads_after(1)
            self.assertEqual(history.exists(), is_mixed)

    def test_it_does_so_too_if_the_successor_was_lost_before_it_wrote_its_note(self):
        for successors, stays in ([3], False), ([4], True), (None, True):
            self.etcd["sync"] = {"leader": "standby", "sync_standby": "primary", "successors": successors}
            self.start("primary")
            history = Path(self.server.wal_dir, "00000003.history")
            history.write_text("2\t0/500\tno recovery target specified\n")
            self.server.is_running.return_value, self.server.controldata.return_value = None, {"Latest checkpoint's TimeLineID": "2"}
            self.leads_after(1)
            self.assertEqual(history.exists(), stays)

    def test_the_history_is_written_once_after_a_skipped_timeline(self):
        self.start("primary", role=Role.PRIMARY)
        del self.ha.update_cluster_history
        self.server.get_primary_timeline, self.server.get_history.return_value = lambda: 4, [(2, END, "promoted")]
        self.leads_after(2)
        [written] = (it for it in self.etcd.keys.values() if it["value"] == encode(self.etcd["history"]))
        self.leads_after(2)
        self.assertIn(written, self.etcd.keys.values())


if __name__ == "__main__":
    logging.disable()
    unittest.main()
