"""Patroni's loop, changed so that a server that may lack confirmed commits doesn't lead. See journal/who-may-lead.md.

etcd's key /sync names the last primary and its synchronous standby, which both had every confirmed commit. Unlike the
leader key, it has no lease.

1. Only a server that /sync names gets the leader key, or is promoted.
2. A server that has been down may have lost WAL. It first compares its position with the others'.
3. A server is rewound only to the primary that /sync names.
4. A standby confirms no commit until it has joined the primary's timeline.
5. /sync passes from one standby to the next in one write, while every commit waits.
6. No server leads without the WAL that etcd records as being on both.
7. A standby is set to wait for a standby of its own from its start, long before any promotion.
8. No two promotions give their timelines the same number.

A primary that no standby can reach also gives way, since it can confirm nothing.
The rules go on in shardtide_unconfirmed.py, shardtide_failover.py, shardtide_copies.py and shardtide_race.py.
"""

import json
import logging
import os
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

from patroni import global_config
from patroni.collections import CaseInsensitiveSet
from patroni.dcs import RemoteMember
from patroni.dcs.etcd3 import base64_decode, base64_encode
from patroni.exceptions import PostgresConnectionException
from patroni.ha import Ha
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.misc import PostgresqlRole
from patroni.postgresql.sync import SYNC_STRICT_PLACEHOLDER
from shardtide_settings import keep_own_settings, restore_own_settings

logger = logging.getLogger(__name__)

# For how many seconds after its own start a server waits for the other one in /sync. It waits longer while any
# Patroni is there whose PostgreSQL hasn't answered.
WAIT_FOR_ABSENT, WAIT_FOR_STARTING = 10, 60
# A standby answers before it has replayed all its WAL. So a position counts once it has stood for this many seconds.
STEADY_FOR = 1
# With the 5 s in which PostgreSQL drops a silent standby, this is as long as a lease.
GIVE_WAY_AFTER = 15
# Commits wait for the next synchronous standby, so each loop looks at it several times, after these pauses in seconds.
LOOK_AFTER = (0, 0.05, 0.1, 0.2, 0.4)
# The history file of a timeline that is skipped.
SKIPPED = "# Another server may have taken this number.\n"

LEADING = (PostgresqlRole.PRIMARY, PostgresqlRole.PROMOTED)

# A timeline, and a place in the WAL.
Position = tuple[int, int]


def log_repair(action: str, why: str) -> None:
    """`fleet up` counts these lines, for its metrics."""
    logger.warning("repair %s: %s", action, why)


class GuardedConfig(ConfigHandler):
    def get_server_parameters(self, config: dict[str, Any]) -> Any:
        """Patroni would take `wal_keep_size` only from etcd, whatever this machine's disk holds."""
        parameters = super().get_server_parameters(config)
        parameters.update(config.get("own_parameters", {}))
        return parameters

    def write_postgresql_conf(self, configuration: Any = None) -> None:
        """Rule 7. No commit waits until the checkpointer has read the setting, and a slow sync can hold that up."""
        if configuration is not None:  # Only a start gives one.
            restore_own_settings(self._postgresql.data_dir)
        if global_config.is_synchronous_mode_strict and self.recovery_conf_exists():
            for settings in self._server_parameters, configuration or {}:
                settings.setdefault("synchronous_standby_names", SYNC_STRICT_PLACEHOLDER)
        super().write_postgresql_conf(configuration)


class GuardedHa(Ha):
    def __init__(self, patroni: Any) -> None:
        super().__init__(patroni)
        self._started_at = time.monotonic()
        # The process of PostgreSQL that was last seen level with a primary.
        self._caught_up: Any = None
        self._positions: dict[str, Position] = {}
        self._positions_since = self._started_at
        # The standby to stream from while nobody leads.
        self._source: Any = None
        # The process of PostgreSQL that was last seen as a primary with a standby, and since when it has been cut off.
        self._followed: Any = None
        self._cut_off_since: float | None = None
        self._call_etcd = self.dcs._client.call_rpc
        self.dcs._client.call_rpc = self._call_etcd_fenced
        standbys = self.state_handler.sync_handler
        self._pick_standbys, self._name_standbys = standbys.current_state, standbys.set_synchronous_standby_names
        standbys.current_state, standbys.set_synchronous_standby_names = self._pick_joined, self._name_joined
        self._pg_rewind, self._rewind.pg_rewind = self._rewind.pg_rewind, self._rewind_if_sound
        # A process of PostgreSQL whose commits all wait, and a place in its WAL beyond every confirmed one.
        self._barrier: tuple[Any, int] | None = None
        self._recorded: Position | None = None
        # The primary's timeline, if this standby has been restarted to follow it.
        self._restarted_for: int | None = None
        # Whether this Patroni has promoted its server, and let no standby confirm a commit since.
        self._unconfirmed_since_promotion = False
        self._set_history, self.dcs.set_history_value = self.dcs.set_history_value, self._set_history_if_new

    def _set_history_if_new(self, value: str) -> bool:
        """After a skipped timeline, Patroni would write it in every loop."""
        history = self.cluster.history
        return bool(history and history.lines == json.loads(value)) or bool(self._set_history(value))

    # Rule 1.

    def _is_forced(self) -> bool:
        """By an operator's `patronictl failover`."""
        failover = self.cluster.failover
        return bool(failover and not failover.leader and failover.candidate == self.state_handler.name)

    def _is_named(self) -> bool:
        server, sync = self.state_handler, self.cluster.sync
        if sync.is_empty or sync.leader_matches(server.name) or self._is_forced():
            return True
        # A successor at first names the deposed primary as its standby.
        return bool(sync.matches(server.name) and server.role not in LEADING)

    def _call_etcd_fenced(self, method: str, fields: dict[str, Any], retry: Any = None) -> Any:
        """Patroni decides from a cache. So whatever creates the leader key also checks that /sync is as it was read."""
        if method == "/kv/txn":
            is_free = {"key": base64_encode(self.dcs.leader_path), "target": "CREATE", "create_revision": "0"}
            nested = [it["request_txn"] for it in fields.get("failure", []) if "request_txn" in it]
            for conditions in (it["compare"] for it in [fields, *nested]):
                if is_free in conditions:
                    # An absent key has revision 0, and none has -1.
                    revision = (self.cluster.sync.version or 0) if self._is_named() else -1
                    sync_key = base64_encode(self.dcs.sync_path)
                    conditions.append({"key": sync_key, "target": "MOD", "mod_revision": revision})
        return self._call_etcd(method, fields, retry)

    def acquire_lock(self) -> bool:
        if not super().acquire_lock():
            return False
        self._source = None
        name, sync = self.state_handler.name, self.cluster.sync
        if self._is_forced() and not sync.is_empty and not sync.matches(name, True):
            # Patroni erases the operator's request before it promotes.
            self.dcs.write_sync_state(name, None, 0, version=sync.version)
        return True

    def enforce_primary_role(self, message: str, promote_message: str) -> Any:
        """/sync may have changed since the key was taken. If it changes after this, Patroni's write of it fails."""
        if not self._is_named():
            self.demote("immediate")
            return "released the leader key, since /sync names others"
        if not self._is_cut_off():
            self._cut_off_since = None
        elif self._cut_off_since is None:
            self._cut_off_since = time.monotonic()
        elif time.monotonic() - self._cut_off_since >= GIVE_WAY_AFTER:
            # Patroni then keeps it out of the race for as long as a lease.
            self._released_leader_key_timestamp = time.monotonic()
            self.demote("immediate")
            return "released the leader key, since no standby can reach this PostgreSQL"
        return super().enforce_primary_role(message, promote_message)

    def _is_cut_off(self) -> bool:
        """Both standbys run, but have stopped streaming. A successor that never gets one doesn't give way in turn."""
        server = self.state_handler
        if self.is_paused() or not self.cluster.sync.voters or not server.is_primary():
            return False
        others = {it.name.lower(): it for it in self.cluster.members if it.name != server.name and it.api_url}
        if any(it["application_name"].lower() in others for it in server.pg_stat_replication()):
            self._followed = server.is_running()
            return False
        if len(others) < 2 or self._followed != server.is_running():
            return False
        return all(it.in_recovery for it in self.fetch_nodes_statuses(list(others.values())))

    # Rule 2.

    def recover(self) -> Any:
        """PostgreSQL is down. It starts as a standby, without the key."""
        self._started_at, self._source = time.monotonic(), None
        self._forget_skipped_timelines()
        if not self.cluster.sync.is_empty:
            if self.state_handler.role in LEADING:
                self.state_handler.set_role(PostgresqlRole.DEMOTED)
            if self.has_lock(False):
                self.release_leader_key_voluntarily()
                return "released the leader key, since PostgreSQL is down"
        return super().recover()

    def process_healthy_cluster(self) -> Any:
        """Patroni would promote whoever still has the key."""
        server = self.state_handler
        is_standby = server.role not in LEADING and not server.is_primary()
        if self.has_lock(False) and is_standby and not self._may_be_promoted():
            self.release_leader_key_voluntarily()
            return "released the leader key, to race for it"
        return super().process_healthy_cluster()

    def is_healthiest_node(self) -> bool:
        if not super().is_healthiest_node():
            return False
        return self._is_named() if self.state_handler.is_primary() else self._may_be_promoted()

    def _may_be_promoted(self) -> bool:
        if self.cluster.sync.is_empty or self._is_forced():
            return True
        if not self._is_named():
            return False
        doubt = (None if self._has_run() else self._compare_positions()) or self._compare_with_record()
        if doubt:
            logger.info("This server doesn't take the lead, since %s", doubt)
        return not doubt

    def _has_run(self) -> bool:
        """Ever since it was level with a primary."""
        return bool(self._caught_up and self._caught_up == self.state_handler.is_running())

    def _own_position(self) -> Position:
        return self.state_handler.get_replica_timeline() or 0, self.state_handler.last_operation()

    def _was_primary(self) -> bool:
        return bool(self.cluster.sync.leader_matches(self.state_handler.name))

    def _compare_positions(self) -> str | None:
        """Gives the reason why this server may lack commits. It also chooses a standby to catch up with."""
        server, sync = self.state_handler, self.cluster.sync
        members = {it.name.lower(): it for it in self.cluster.members if it.name != server.name and it.api_url}
        empty = {name for name, it in members.items() if it.data.get("role") == PostgresqlRole.UNINITIALIZED}
        answers = self.fetch_nodes_statuses(list(members.values()))
        positions = {it.member.name.lower(): (it.timeline, it.replay_lsn) for it in answers if it.timeline}
        if any(it.in_recovery is False for it in answers):
            return "another still runs as the primary"
        now = time.monotonic()
        if positions != self._positions:
            self._positions, self._positions_since = positions, now

        own = self._own_position()
        furthest = max(positions, key=lambda it: positions[it], default=None)
        if furthest and positions[furthest] > own:
            # A sound primary is behind nobody. A sound standby may be, by what was never confirmed, but it looks just
            # like one that has lost WAL. Fetching the rest is right for both.
            if not self._was_primary():
                address = {"conn_url": members[furthest].conn_url, "no_replication_slot": True}
                self._source = RemoteMember(furthest, address)
            return f"{furthest} is ahead of it"
        if now - self._positions_since < STEADY_FOR:
            return "the others may still be replaying their WAL"

        partners = {it.lower() for it in sync.members} - {server.name.lower()}
        if partners and partners <= positions.keys():
            return None
        is_any_starting = bool(members.keys() - positions.keys() - empty)
        if now - self._started_at < (WAIT_FOR_STARTING if is_any_starting else WAIT_FOR_ABSENT):
            return "the others haven't all given their positions"
        if sync.leader_matches(server.name) and not positions and partners - empty:
            return "no other server has given its position"
        return None

    def _get_node_to_follow(self, cluster: Any) -> Any:
        return self._source if self._source and cluster.is_unlocked() else super()._get_node_to_follow(cluster)

    def follow(self, demote_reason: str, follow_reason: str, refresh: bool = True) -> Any:
        server = self.state_handler
        if not self.cluster.is_unlocked():
            # A standby that takes no connection yet may need the leader's WAL, or a rewind, before it ever does.
            with suppress(PostgresConnectionException):
                follows_leader = not self._source and server.replication_state() == "streaming"
                if follows_leader and server.last_operation() >= self.cluster.status.last_lsn:
                    self._caught_up = server.is_running()
            self._source = None
        message = super().follow(demote_reason, follow_reason, refresh)
        return self._leave_lost_timeline() or message

    # Rule 3.

    def _may_be_rewound(self) -> bool:
        sync, leader = self.cluster.sync, self.cluster.leader
        return bool(sync.is_empty or (leader and sync.leader_matches(leader.name)))

    def _handle_rewind_or_reinitialize(self) -> Any:
        return super()._handle_rewind_or_reinitialize() if self._may_be_rewound() else None

    def _handle_crash_recovery(self) -> Any:
        """Recovery in single-user mode writes WAL, in the place of any that was lost. Only a rewind undoes that."""
        if self.cluster.sync.is_empty or (
            self._may_be_rewound() and self._rewind.rewind_or_reinitialize_needed_and_possible(self.cluster.leader)
        ):
            return super()._handle_crash_recovery()
        return None

    def _rewind_if_sound(self, primary: dict[str, Any]) -> bool:
        """Before PostgreSQL 16, pg_rewind takes a server to be on the timeline of its last checkpoint.

        It may then find nothing to undo in one that has gone on to another. After a failure Patroni copies it anew.
        """
        keep_own_settings(self.state_handler.data_dir)
        control = self.state_handler.controldata()
        timeline = int(control.get("Min recovery ending loc's timeline", 0))
        if timeline > int(control.get("Latest checkpoint's TimeLineID", 0)):
            logger.warning("This server can't be rewound, since it has no checkpoint on its timeline")
            return False
        return bool(self._pg_rewind(primary))

    # Rule 4.

    def _replayed(self, names: Collection[str]) -> dict[str, int]:
        """How far each of these standbys has replayed, if it streams on this primary's timeline.

        One that has yet to be rewound can stream too, up to the fork. It reports the end of its own WAL, and PostgreSQL
        compares positions without their timelines.
        """
        server = self.state_handler
        if not names or not server.is_primary():
            return {}
        history = server.get_history(server.get_primary_timeline())
        fork = history[-1][1] if history else 0
        rows = server.query(
            "SELECT application_name, replay_lsn - '0/0', sent_lsn - '0/0' FROM pg_catalog.pg_stat_replication"
            " WHERE replay_lsn IS NOT NULL AND sent_lsn IS NOT NULL"
        )
        joined = {name.lower(): int(replayed) for name, replayed, sent in rows if fork < replayed <= sent}
        return {it: joined[it.lower()] for it in names if it.lower() in joined}

    def _joined(self, names: Collection[str]) -> Any:
        return CaseInsensitiveSet(self._replayed(names))

    def _pick_joined(self, cluster: Any) -> Any:
        state = self._pick_standbys(cluster)
        picked = self._joined(state.active)
        return state._replace(active=picked, sync_confirmed=picked & state.sync_confirmed)

    def _name_joined(self, names: Collection[str], count: int | None = None) -> None:
        """Given a count and no name, Patroni sets a placeholder, for which every commit waits."""
        joined = self._joined(names)
        if joined or not (count or names):
            self._unconfirmed_since_promotion = False
        self._name_standbys(joined, count or len(names) or None)

    # Rule 5.

    def _process_multisync_replication(self) -> None:
        """Patroni would empty /sync, let the next standby confirm commits, and name it only 2 s later."""
        server, sync = self.state_handler, self.cluster.sync
        named = CaseInsensitiveSet(sync.voters)
        has_one_standby = len(named) <= global_config.synchronous_node_count == global_config.min_synchronous_nodes == 1
        if not has_one_standby or not sync.leader_matches(server.name):
            self._barrier = None
            super()._process_multisync_replication()
            return
        state = self._pick_joined(self.cluster)
        wanted = state.active or self._joined(named)
        if named and state.sync == named and wanted <= named:
            self._barrier = None
            self._record_position()
            return
        if state.sync or not state.numsync:
            self._barrier = None
            self._name_joined([], 1)
            # A Patroni that has just started takes this setting to be in force already.
            server.config.write_postgresql_conf()
            server.reload()
        if not wanted or (wanted != named and not self._has_every_commit(*wanted)):
            self._note_unconfirmed()
            return
        # Even if /sync seems to name it: an earlier write that got no answer may yet name the other.
        if self.dcs.write_sync_state(server.name, wanted, 0, version=sync.version):
            self._barrier = None
            self._name_joined(wanted)

    def _note_unconfirmed(self) -> None:
        """For rule 9."""

    def _raise_barrier(self) -> dict[str, int] | None:
        """Each of PostgreSQL's senders goes on confirming commits until it has read the new setting.

        Once none does, it gives how far each has got.
        """
        server = self.state_handler
        server.reset_cluster_info_state(None)
        is_set = server.synchronous_standby_names() == SYNC_STRICT_PLACEHOLDER
        senders = server.query(
            "SELECT application_name, flush_lsn - '0/0', sync_priority FROM pg_catalog.pg_stat_replication"
        )
        if not is_set or any(priority for _, _, priority in senders) or not self._commits_can_wait():
            self._barrier = None
            return None
        if not self._barrier or self._barrier[0] != server.is_running():
            [(end,)] = server.query("SELECT pg_catalog.pg_current_wal_flush_lsn() - '0/0'")
            self._barrier = server.is_running(), int(end)
        return {name.lower(): flushed or 0 for name, flushed, _ in senders}

    def _commits_can_wait(self) -> bool:
        """A first primary may have started with no such setting: see rule 7."""
        has_had_it = self.cluster.sync.voters or self._unconfirmed_since_promotion
        return bool(has_had_it or self.state_handler.sync_handler._checkpointer_applied())

    def _has_every_commit(self, name: str) -> bool:
        for pause in LOOK_AFTER:
            time.sleep(pause)
            flushed = self._raise_barrier()
            if flushed and self._barrier and flushed.get(name.lower(), 0) >= self._barrier[1]:
                return True
        return False

    # Rule 6.

    def _record_key(self) -> str:
        return str(base64_encode(self.dcs.client_path("replicated")))

    def _record_position(self) -> None:
        """Patroni records the primary's position, which a sound standby may lack. None lacks what it has replayed."""
        for place in self._replayed(self.cluster.sync.voters).values():
            position = self.state_handler.get_primary_timeline(), place
            if position == self._recorded:
                return
            sync_key = base64_encode(self.dcs.sync_path)
            is_current = {"key": sync_key, "target": "MOD", "mod_revision": self.cluster.sync.version}
            put = {"key": self._record_key(), "value": base64_encode(json.dumps(position))}
            request = {"compare": [is_current], "success": [{"request_put": put}]}
            try:
                if self._call_etcd("/kv/txn", request).get("succeeded"):
                    self._recorded = position
            except Exception:
                logger.exception("The replicated position isn't recorded")

    def _compare_with_record(self) -> str | None:
        try:
            found = self._call_etcd("/kv/range", {"key": self._record_key()}).get("kvs", [])
        except Exception:
            logger.exception("The replicated position can't be read")
            return "etcd hasn't answered"
        if any(self._own_position() < tuple(json.loads(base64_decode(it["value"]))) for it in found):
            return "it lacks WAL that it once had"
        return None

    # Rule 8.

    def process_sync_replication_prepromote(self) -> bool:
        """Patroni promotes only if this succeeds."""
        was_first = self.cluster.sync.is_empty
        try:
            unused = self._claim_timeline()
            if not unused or not self._name_itself_for(unused[-1]):
                return False
            self._unconfirmed_since_promotion = global_config.is_synchronous_mode_strict and not was_first
            for timeline in unused[:-1]:
                if not self._history_file(timeline).exists():
                    self._skip_timeline(timeline)
        except Exception:
            logger.exception("No number has been claimed for the next timeline")
            return False
        return True

    def _name_itself_for(self, timeline: int) -> bool:
        """Makes this server the leader in /sync. Rule 17 adds the timeline."""
        return bool(super().process_sync_replication_prepromote())

    def _history_file(self, timeline: int) -> Path:
        return Path(self.state_handler.wal_dir, f"{timeline:08X}.history")

    def _claim_timeline(self) -> range | None:
        """PostgreSQL takes the first number that has no history file, and a lost server's may have reached nobody.

        It gives the numbers to skip, and then the one that is claimed.
        """
        own = self.state_handler.get_replica_timeline()
        if not own:
            return None
        while self._history_file(own + 1).exists():
            own += 1
        key = base64_encode(self.dcs.client_path("timeline"))
        found = self._call_etcd("/kv/range", {"key": key}).get("kvs", [])
        taken, revision = (int(base64_decode(found[0]["value"])), found[0]["mod_revision"]) if found else (0, 0)
        claim = {"key": key, "value": base64_encode(str(max(own, taken) + 1))}
        is_unchanged = {"key": key, "target": "MOD", "mod_revision": revision}
        request = {"compare": [is_unchanged], "success": [{"request_put": claim}]}
        return range(own + 1, max(own, taken) + 2) if self._call_etcd("/kv/txn", request).get("succeeded") else None

    def _skip_timeline(self, timeline: int) -> None:
        """PostgreSQL syncs the folder when it adds the next history file."""
        draft = Path(self.state_handler.wal_dir, "skipped.tmp")
        with draft.open("w") as file:
            file.write(SKIPPED)
            file.flush()
            os.fsync(file.fileno())
        draft.rename(self._history_file(timeline))

    def _forget_skipped_timelines(self) -> None:
        """A crash may leave one as the latest, for which PostgreSQL wouldn't start."""
        with suppress(OSError):
            for file in sorted(Path(self.state_handler.wal_dir).glob("*.history"), reverse=True):
                if file.read_bytes() != SKIPPED.encode():
                    return
                file.unlink()

    def _leave_lost_timeline(self) -> str | None:
        """A standby that has heard of a timeline follows only that one's heirs, until it is restarted."""
        server, wanted = self.state_handler, self._leader_timeline
        if not wanted or wanted == self._restarted_for or self._async_executor.busy or self.is_paused():
            return None
        with suppress(PostgresConnectionException, OSError):
            if server.is_primary() or server.replication_state() == "streaming":
                return None
            ancestors = {it[0] for it in server.get_history(wanted)}
            others = set(range((server.get_replica_timeline() or wanted) + 1, wanted)) - ancestors
            if ancestors and any(self._history_file(it).read_bytes() != SKIPPED.encode() for it in others):
                self._restarted_for, message = wanted, "restarting, to leave a timeline that the primary isn't on"
                source = self._get_node_to_follow(self.cluster)
                return self._async_executor.try_run_async(message, server.follow, args=(source,)) or message
        return None
