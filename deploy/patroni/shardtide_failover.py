"""A primary or a synchronous standby that fails gives up its role within seconds. See journal/early-failover.md.

10. The synchronous standby takes the leader key from a primary that every standby finds unable to work.
11. A synchronous standby that is late gives way to one that isn't.
12. A successor first fetches whatever WAL another standby has, so that this needs no rewind.

The lease fences nobody. A deposed primary confirms nothing, since its one synchronous standby has been promoted, and
it can name another only by a write of /sync that would fail.
"""

import json
import logging
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from patroni import psycopg
from patroni.collections import CaseInsensitiveSet
from patroni.dcs import RemoteMember, slot_name_from_member_name
from patroni.dcs.etcd3 import base64_encode
from patroni.exceptions import PostgresConnectionException
from patroni.postgresql.misc import PostgresqlRole
from shardtide_copies import CopiesHa
from shardtide_ha import LEADING, log_repair
from shardtide_watch import LATE, LATE_FACTOR, Disk, Watch

logger = logging.getLogger(__name__)

# A standby's tag, which names the primary that it has lost.
LOST = "lost_primary"
# Any server's tag, while its disk is full or hangs.
FAILING = "failing_disk"

# All in seconds. While uploads wait for the loop, it pauses for this long, and for no longer than HURRY_FOR in all.
GLANCE, HURRY_FOR = 0.1, 10
STANDBY_LATE_FOR = 3
# How long a promotion waits for another standby to leave the old primary, and for the WAL of one that is ahead.
AWAIT_STANDBY, AWAIT_WAL = 1.5, 5
# A primary that hands its role over is silent while it stops, so a takeover waits for this much longer.
AWAIT_SWITCHOVER = 3


def can_relieve(member: Any) -> bool:
    return not member.nosync and not member.nofailover


def lost_by(answer: Any) -> str | None:
    """Patroni drops the answer of a server whose PostgreSQL doesn't run, as while it is copied."""
    has_no_answer = not answer.reachable and not answer.member.is_running
    return (answer.member.tags if has_no_answer else answer.tags).get(LOST)


class FailoverHa(CopiesHa):
    def __init__(self, patroni: Any) -> None:
        super().__init__(patroni)
        self._watch: Watch | None = None
        self._watched: str | None = None
        self._hurry_since: float | None = None
        self._late_since: tuple[str, float] | None = None
        self._lost_since: float | None = None
        self._disk = Disk(Path(self.state_handler.data_dir).parent)
        self._disk.start()
        self.state_handler._wait_promote = self._await_promotion

    def _others(self) -> list[Any]:
        """The members that are neither this server nor the primary that /sync names."""
        sync, name = self.cluster.sync, self.state_handler.name
        return [it for it in self.cluster.members if it.name != name and it.api_url and not sync.leader_matches(it.name)]

    def _run_cycle(self) -> Any:
        message = super()._run_cycle()
        self._watch_leader()
        self._lost_since = (self._lost_since or time.monotonic()) if self._verdict() else None
        return self._copy_if_stranded(bool(self._watch and self._watch.is_sound)) or message

    def watch(self, timeout: float) -> bool:
        """Patroni's pause between two loops."""
        now = time.monotonic()
        is_awaited = self._verdict() or (self._unconfirmed_since_promotion and self.is_leader())
        self._hurry_since = (self._hurry_since or now) if is_awaited else None
        if self._hurry_since and now - self._hurry_since < HURRY_FOR:
            self.dcs.watch(None, min(timeout, GLANCE))
            return True
        return bool(super().watch(timeout))

    def _await_promotion(self, seconds: int) -> bool:
        """Patroni would look only once a second."""
        server = self.state_handler
        for _ in range(int(seconds / GLANCE)):
            if server.controldata().get("Database cluster state") == "in production":
                server.set_role(PostgresqlRole.PRIMARY)
                break
            time.sleep(GLANCE)
        return True

    # Rule 10.

    def _watch_leader(self) -> None:
        server, leader = self.state_handler, self.cluster.leader
        name = leader.name if leader and leader.conn_url and not self.has_lock(False) else None
        if name == self._watched:
            if self._watch:
                self._watch.says_disk_fails = bool(leader.member.tags.get(FAILING))
            return
        if self._watch:
            self._watch.ended.set()
        self._watch, self._watched = None, name
        if name:
            primary = leader.conn_kwargs(server.config.superuser)
            self._watch = Watch(server.name, primary, server.connection_pool.conn_kwargs, self._disk, self.wakeup)
            self._watch.start()

    def _verdict(self) -> str | None:
        watch = self._watch
        return watch.verdict if watch else None

    def get_effective_tags(self) -> Any:
        tags = {LOST: self._verdict() and self._watched, FAILING: self._disk.is_failing()}
        return super().get_effective_tags() | {name: value for name, value in tags.items() if value}

    def process_healthy_cluster(self) -> Any:
        return self._take_over() or super().process_healthy_cluster()

    def _take_over(self) -> str | None:
        """One write takes the key and /sync, so the old primary neither takes the key back nor names the third."""
        server, leader, sync, why = self.state_handler, self.cluster.leader, self.cluster.sync, self._verdict()
        if not why or leader.name != self._watched or self.is_paused() or self.patroni.nofailover:
            return None
        if self._is_request_due() and (not self._lost_since or time.monotonic() - self._lost_since < AWAIT_SWITCHOVER):
            return None
        is_heir = sync.leader_matches(leader.name) and len(sync.voters) == 1 and sync.matches(server.name)
        if not is_heir or server.role in LEADING or not self._has_run():
            return None
        answers = self.fetch_nodes_statuses(self._others())
        if not answers or any(lost_by(it) != leader.name for it in answers) or self._compare_with_record():
            return None
        for answer in answers:
            self._make_slot_for(answer.member)
        self.dcs.refresh_lease()
        sync_key, leader_key = base64_encode(self.dcs.sync_path), base64_encode(self.dcs.leader_path)
        successor = json.dumps(self.dcs.sync_state(server.name, [leader.name], 0) | self._succession())
        request = {
            "compare": [
                {"key": sync_key, "target": "MOD", "mod_revision": sync.version},
                {"key": leader_key, "target": "MOD", "mod_revision": leader.version},
            ],
            "success": [
                {"request_put": {"key": sync_key, "value": base64_encode(successor)}},
                {"request_put": {"key": leader_key, "value": base64_encode(server.name), "lease": self.dcs._lease}},
            ],
        }
        try:
            if not self._call_etcd("/kv/txn", request).get("succeeded"):
                return None
        except Exception:
            logger.exception("The leader key may not have been taken")
            return None
        log_repair("take_over", f"every standby has lost {leader.name}, since {why}")
        return f"took the leader key from {leader.name}"

    # Rule 11.

    def _pick_joined(self, cluster: Any) -> Any:
        state = super()._pick_joined(cluster)
        relief = self._relief(*cluster.sync.voters) if len(cluster.sync.voters) == 1 else None
        if not relief:
            return state
        return state._replace(active=CaseInsensitiveSet([relief]), sync_confirmed=CaseInsensitiveSet())

    def _relief(self, standby: str) -> str | None:
        """One that hangs answers nothing, so PostgreSQL drops it. One that is only slow would stay."""
        server, now = self.state_handler, time.monotonic()
        # PostgreSQL forgets the lag of one that has everything.
        rows = server.query(
            "SELECT application_name, coalesce(extract(epoch FROM flush_lag), 0), flush_lsn - '0/0'"
            " FROM pg_catalog.pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL"
        )
        own, own_place = next(((lag, place) for name, lag, place in rows if name.lower() == standby.lower()), (0, 0))
        quicker = {name.lower() for name, lag, place in rows if LATE_FACTOR * lag < own > LATE and place >= own_place}
        prompt = self._joined([it.name for it in self._others() if it.name.lower() in quicker and can_relieve(it)])
        if not prompt:
            self._late_since = None
            return None
        if not self._late_since or self._late_since[0] != standby:
            self._late_since = standby, now
        if now - self._late_since[1] < STANDBY_LATE_FOR:
            return None
        relief = str(min(prompt))
        if server.synchronous_standby_names().strip('"').lower() == standby.lower():
            log_repair("replace_standby", f"{standby} takes {own:.1f} s for a commit, so {relief} replaces it")
        return relief

    # Rule 12.

    def process_sync_replication_prepromote(self) -> bool:
        if self.is_synchronous_mode() and not self._is_forced():
            with suppress(psycopg.Error, PostgresConnectionException):
                for member in self._others():
                    if not self.cluster.sync.matches(member.name):
                        self._draw_level_with(member)
        return super().process_sync_replication_prepromote()

    def _make_slot_for(self, member: Any) -> None:
        """Patroni would make it only after the promotion."""
        self.state_handler.query(
            "SELECT pg_catalog.pg_create_physical_replication_slot(name, true) FROM (VALUES (%s)) AS it (name)"
            " WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_replication_slots WHERE slot_name = name)",
            slot_name_from_member_name(member.name),
        )

    def _draw_level_with(self, member: Any) -> None:
        """Once it streams from this server, the old primary can send it no more."""
        server, began, is_fetching = self.state_handler, time.monotonic(), False
        self._make_slot_for(member)
        while time.monotonic() - began < (AWAIT_WAL if is_fetching else AWAIT_STANDBY):
            senders = server.query("SELECT application_name FROM pg_catalog.pg_stat_replication WHERE sent_lsn > '0/0'")
            other = self.fetch_node_status(member)
            server.reset_cluster_info_state(None)
            timeline, position = self._own_position()
            if other.timeline != timeline:
                return
            if other.replay_lsn <= position and any(name.lower() == member.name.lower() for (name,) in senders):
                return
            if other.replay_lsn > position and not is_fetching:
                source = RemoteMember(member.name, {"conn_url": member.conn_url, "no_replication_slot": True})
                is_fetching = bool(server.follow(source, do_reload=True))
            time.sleep(GLANCE / 2)
