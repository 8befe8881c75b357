"""A primary that has yet to confirm a commit is needed by nobody. See journal/unconfirmed-primary.md.

9. While every commit waits, /sync may note a position beyond which none is confirmed. Any server that has it may lead.

The note is in /sync itself, so the write that lets a standby confirm commits erases it, in any release.
"""

import json
import logging
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from threading import Thread
from typing import Any

from patroni import global_config
from patroni.dcs.etcd3 import base64_decode, base64_encode
from shardtide_ha import LEADING, GuardedHa, Position, log_repair

logger = logging.getLogger(__name__)

NOTE = "unconfirmed_after"
# Rule 17's list. Promotions that keep failing mustn't make it grow for ever.
SUCCESSORS, MOST_SUCCESSORS = "successors", 100


class UnconfirmedHa(GuardedHa):
    def __init__(self, patroni: Any) -> None:
        super().__init__(patroni)
        # A revision of /sync, and all that it says.
        self._read_sync: tuple[Any, dict[str, Any]] = None, {}
        # The note that stood when this server was promoted.
        self._inherited: Position | None = None
        self._rewind_in_place, self._rewind.pg_rewind = self._rewind.pg_rewind, self._rewind_undoably
        self._delete_discarded()

    def _whole_sync(self) -> dict[str, Any]:
        """Patroni's cache has only its own fields. It is empty unless /sync is known to be as that has it."""
        version = self.cluster.sync.version
        if self._read_sync[0] != version:
            try:
                found = self._call_etcd("/kv/range", {"key": base64_encode(self.dcs.sync_path)}).get("kvs", [])
            except Exception:
                logger.exception("/sync can't be read")
                return {}
            if not found or str(found[0]["mod_revision"]) != str(version):
                return {}
            self._read_sync = version, json.loads(base64_decode(found[0]["value"]))
        return self._read_sync[1]

    def _note(self) -> Position | None:
        note = self._whole_sync().get(NOTE)
        return (note[0], note[1]) if note else None

    def _successors(self) -> list[int] | None:
        return self._whole_sync().get(SUCCESSORS)

    def _succession(self, *timelines: int) -> dict[str, Any]:
        """What a successor adds to /sync. It confirms nothing before it names a standby, so a note still holds."""
        fields: dict[str, Any] = {SUCCESSORS: [*(self._successors() or []), *timelines][-MOST_SUCCESSORS:]}
        return fields | ({NOTE: note} if (note := self._note()) else {})

    def _write_note(self, leader: str, standbys: list[str], note: Position) -> bool:
        value = self._whole_sync() | self.dcs.sync_state(leader, standbys, 0) | {NOTE: note}
        return bool(self.dcs.set_sync_state_value(json.dumps(value), self.cluster.sync.version))

    def _has(self, timeline: int, place: int) -> bool:
        """A later timeline proves nothing by its number: it may be of a promotion that came too late."""
        own_timeline, own_place = self._own_position()
        ends = {it[0]: it[1] for it in self.state_handler.get_history(own_timeline)} | {own_timeline: own_place}
        return bool(min(ends.get(timeline, -1), own_place) >= place)

    # The primary's side.

    def process_sync_replication_prepromote(self) -> bool:
        self._inherited = self._note()
        return super().process_sync_replication_prepromote()

    def _name_itself_for(self, timeline: int) -> bool:
        """In Patroni's own write, so that no crash comes between."""
        if not global_config.is_synchronous_mode_strict or self.cluster.sync.is_empty or self._is_forced():
            return super()._name_itself_for(timeline)
        plain, added = self.dcs.sync_state, self._succession(timeline)
        self.dcs.sync_state = lambda *arguments: plain(*arguments) | added
        try:
            return super()._name_itself_for(timeline)
        finally:
            self.dcs.sync_state = plain

    def _note_unconfirmed(self) -> None:
        server, sync = self.state_handler, self.cluster.sync
        if not server.is_primary() or not (self._unconfirmed_since_promotion or not sync.voters) or self._note():
            return
        timeline = server.get_primary_timeline()
        if self._unconfirmed_since_promotion and (history := server.get_history(timeline)):
            self._write_note(server.name, sync.voters, self._inherited or history[-1][:2])
        elif self._raise_barrier() is not None and self._barrier:
            self._write_note(server.name, sync.voters, (timeline, self._barrier[1]))

    # The others'.

    def is_lagging(self, wal_position: int) -> bool:
        """Patroni measures from the last primary's own position, which may be far beyond any confirmed commit."""
        if not super().is_lagging(wal_position):
            return False
        note = self._note() if self.cluster.is_unlocked() and not self.state_handler.is_primary() else None
        return not (note and self._has(*note))

    def process_unhealthy_cluster(self) -> Any:
        return self._stand_in() or super().process_unhealthy_cluster()

    def _position_with_every_commit(self) -> Position | None:
        """One that this server has, if it knows any."""
        note = self._note()
        return note if note and self._has(*note) else None

    def _stand_in(self) -> str | None:
        """It becomes the synchronous standby of the lost primary, unless one of the two in /sync can lead."""
        server, sync = self.state_handler, self.cluster.sync
        if sync.is_empty or sync.matches(server.name, True) or self.is_paused() or self.cluster.failover:
            return None
        if server.role in LEADING or server.is_starting() or not (note := self._position_with_every_commit()):
            return None
        named = [it for it in self.cluster.members if it.api_url and sync.matches(it.name, True)]
        # One that is behind waits for this server, and may be unable to fetch from it.
        answers, own = self.fetch_nodes_statuses(named), self._own_position()
        if any(it.timeline and ((it.timeline, it.replay_lsn) >= own or not it.in_recovery) for it in answers):
            return None
        if not self._write_note(sync.leader, [server.name], note):
            return None
        return f"named itself in /sync, since it has all that {sync.leader} has confirmed"

    # A deposed primary may be the only other server that has that position, and a rewind destroys its copy first.

    def _beside_data(self, suffix: str) -> Path:
        return Path(f"{self.state_handler.data_dir}.{suffix}")

    def _copy_for(self, note: Position | None) -> Path | None:
        is_named = self.cluster.sync.matches(self.state_handler.name, True)
        return self._beside_data("kept-{}-{}".format(*note)) if note and is_named else None

    def _rewind_undoably(self, primary: dict[str, Any]) -> bool:
        kept, mixed = self._copy_for(self._note()), self._beside_data("rewinding")
        if kept and not kept.exists() and not mixed.exists():
            self._keep_copy(kept)
        mixed.touch()
        subprocess.run(["sync", mixed, mixed.parent], check=True)
        if not self._rewind_in_place(primary):
            return False
        mixed.unlink()
        return True

    def clone(self, *arguments: Any, **named: Any) -> Any:
        result = super().clone(*arguments, **named)
        if result is not None:
            self._beside_data("rewinding").unlink(missing_ok=True)
        return result

    def _has_room_for_copy(self) -> bool:
        data = Path(self.state_handler.data_dir)
        size = sum(it.lstat().st_size for it in data.rglob("*"))
        return size > 0 and shutil.disk_usage(data).free > size * 5 // 4

    def _keep_copy(self, kept: Path) -> None:
        """Without the room, it is rewound all the same, since commits wait for that."""
        data, draft = Path(self.state_handler.data_dir), self._beside_data("draft")
        shutil.rmtree(draft, ignore_errors=True)
        if not self._has_room_for_copy():
            logger.warning("There is no room for a copy of the ledger, so its rewind can't be undone")
        elif self.state_handler.cancellable.call(["cp", "-a", "--reflink=auto", str(data), str(draft)]) == 0:
            subprocess.run(["sync", "--file-system", draft], check=True)
            draft.rename(kept)
        shutil.rmtree(draft, ignore_errors=True)

    def _discard(self, folder: Path) -> None:
        """It may take longer to delete than a lease lasts."""
        discarded = self._beside_data("discarded")
        discarded.mkdir(exist_ok=True)
        folder.rename(discarded / f"{folder.name}-{folder.stat().st_ino}")
        self._delete_discarded()

    def _delete_discarded(self) -> None:
        Thread(target=shutil.rmtree, args=(self._beside_data("discarded"), True), daemon=True).start()

    def _needed_copy(self) -> Path | None:
        """Any other is discarded."""
        copies = list(self._beside_data("").parent.glob(self._beside_data("kept-*").name))
        needed = self._copy_for(self._note()) if copies else None
        if self._read_sync[0] == self.cluster.sync.version:
            for copy in copies:
                if copy != needed:
                    with suppress(OSError):
                        self._discard(copy)
        return needed if needed in copies and self.cluster.is_unlocked() and not self.is_paused() else None

    def handle_long_action_in_progress(self) -> Any:
        if self._needed_copy():
            self.state_handler.cancellable.cancel()
        return super().handle_long_action_in_progress()

    def handle_starting_instance(self) -> Any:
        """Each loop comes here, unless something is under way."""
        server, sync = self.state_handler, self.cluster.sync
        kept, data = self._needed_copy(), Path(server.data_dir)
        if not kept or not (note := self._note()):
            return super().handle_starting_instance()
        # The successor may only be paused, with an acknowledgement from the rewound server that it has yet to read.
        if not self._write_note(server.name, [it for it in sync.members if it.lower() != server.name.lower()], note):
            return "waiting to undo its rewind"
        server.stop("immediate")
        if data.exists():
            self._discard(data)
        kept.rename(data)
        subprocess.run(["sync", data.parent], check=True)
        self._beside_data("rewinding").unlink(missing_ok=True)
        server.set_role(server.get_postgres_role_from_data_directory())
        self._rewind.reset_state()
        log_repair("undo_rewind", "its successor is lost, and has confirmed nothing")
        return "undid its rewind"

    def recover(self) -> Any:
        if self.cluster.is_unlocked() and global_config.is_synchronous_mode_strict:
            self._forget_unconfirmed_timelines()
        return super().recover()

    def _forget_unconfirmed_timelines(self) -> None:
        """PostgreSQL won't start for a timeline that it has only heard of, if it is beyond that one's fork."""
        note, successors = self._note(), self._successors() or []
        if not (note or successors) or self._beside_data("rewinding").exists():
            return
        control = self.state_handler.controldata()
        reached = max(int(control.get(it, 0)) for it in ("Latest checkpoint's TimeLineID", "Min recovery ending loc's timeline"))
        for file in Path(self.state_handler.wal_dir).glob("*.history"):
            timeline = int(file.stem, 16)
            # A successor may be lost before it has written its note.
            if timeline > reached > 0 and (timeline in successors or (note and note[0] == reached)):
                file.unlink()
