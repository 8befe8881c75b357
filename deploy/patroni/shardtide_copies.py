"""Replacing a standby's copy of the ledger. See journal/two-sound-machines.md.

13. A standby that reaches a sound primary, and gets no further, is copied anew.
14. Its old copy stays until the new one is whole, and is put back if that fails. Without room for both, the old one
    goes first only if the two other servers are confirming commits.
"""

import logging
import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from patroni import psycopg
from patroni.exceptions import PostgresConnectionException
from shardtide_ha import log_repair
from shardtide_race import RaceHa
from shardtide_settings import keep_own_settings

logger = logging.getLogger(__name__)

# In seconds. It doubles with each copy that hasn't helped.
STRANDED_FOR = 20


class CopiesHa(RaceHa):
    def __init__(self, patroni: Any) -> None:
        super().__init__(patroni)
        self._progress: Any = None
        self._stranded, self._stranded_limit, self._looked_at = 0.0, STRANDED_FOR, time.monotonic()
        # The primary's place in the WAL, well after this standby came to a stand.
        self._missed = 0
        self._copying_from: str | None = None
        bootstrap = self.state_handler.bootstrap
        self._make_copy, bootstrap.clone = bootstrap.clone, self._replace_copy

    # Rule 13.

    def _copy_if_stranded(self, is_primary_sound: bool) -> str | None:
        """The watch makes the primary write, so a sound standby never stands still."""
        server, leader, now = self.state_handler, self.cluster.leader, time.monotonic()
        elapsed, self._looked_at = min(now - self._looked_at, 2 * self.dcs.loop_wait), now
        if not (is_primary_sound and leader.checkpoint_after_promote and self._may_be_rewound()):
            self._stranded = 0
            return None
        if self.is_paused() or self._async_executor.scheduled_action not in (None, self._START_AS_REPLICA):
            return None
        progress, is_streaming = self._look_at_recovery()
        if progress is not None and progress != self._progress:
            if is_streaming and self._stranded == 0:
                self._stranded_limit = STRANDED_FOR
            self._progress, self._stranded = progress, 0
            return None
        self._stranded += elapsed
        if self._stranded < self._stranded_limit / 2:
            self._missed = self.cluster.status.last_lsn
        if self._stranded < self._stranded_limit or is_streaming or not self._is_let_in(leader):
            return None
        keeps_old = self._has_room_for_copy()
        if not keeps_old and Path(server.data_dir).exists() and not self._is_spare():
            logger.warning("This standby is stranded. It has no room for a second copy, and its own may be needed")
            self._stranded = 0
            return None
        if self._async_executor.busy:
            server.cancellable.cancel()
            return None
        log_repair("copy_anew", f"this standby reaches {leader.name}, but has got no further in {self._stranded:.0f} s")
        self._stranded, self._stranded_limit = 0, 2 * self._stranded_limit
        self._async_executor.try_run_async("reinitialize", self._copy_anew, args=(self.cluster, keeps_old))
        return "copying the primary anew"

    def _look_at_recovery(self) -> tuple[Any, bool]:
        """Gives something that changes as it gets on, if PostgreSQL runs, and whether it streams."""
        server = self.state_handler
        postmaster = server.is_running()
        if not postmaster:
            return None, False
        if not server.is_starting():
            with suppress(psycopg.Error, PostgresConnectionException):
                return server.last_operation(), server.replication_state() == "streaming"
        # It takes no connection yet. Before its title names a file of WAL, it syncs its folder, however long that takes.
        with suppress(psutil.Error):
            for title in (" ".join(it.cmdline()) for it in postmaster.children()):
                if ": startup" in title:
                    return re.findall("[0-9A-F]{24}", title) or time.monotonic(), False
        return None, False

    def _is_let_in(self, leader: Any) -> bool:
        """If the primary refuses it, as for an old password, a copy would fail too."""
        with (
            suppress(psycopg.Error),
            self.state_handler.get_replication_connection_cursor(**leader.conn_kwargs()) as cursor,
        ):
            cursor.execute("IDENTIFY_SYSTEM")
            return True
        return False

    # Rule 14.

    def _is_spare(self) -> bool:
        """Whether /sync names another standby, which has gone on while this one stood still."""
        sync = self.cluster.sync
        if sync.matches(self.state_handler.name, True):
            return False
        named = self.fetch_nodes_statuses([it for it in self.cluster.members if it.api_url and sync.matches(it.name)])
        return any(it.timeline == self.cluster.leader.timeline and it.replay_lsn > self._missed for it in named)

    def _copy_anew(self, cluster: Any, keeps_old: bool) -> Any:
        """PostgreSQL stays stopped, or it might confirm commits that the new copy lacks."""
        server = self.state_handler
        if not server.stop("immediate", stop_timeout=self.patroni.config["retry_timeout"]):
            return None
        keep_own_settings(server.data_dir)
        if keeps_old:
            Path(server.data_dir).rename(self._beside_data("replaced"))
        return self._do_reinitialize(cluster)

    def _replace_copy(self, source: Any, *arguments: Any) -> bool:
        """Every copy is made here, also a new machine's first."""
        keep_own_settings(self.state_handler.data_dir)
        self._copying_from = source and source.name
        try:
            is_whole = bool(self._make_copy(source, *arguments))
        finally:
            self._copying_from = None
        if is_whole:
            self._discard_replaced()
        return is_whole

    def _discard_replaced(self) -> None:
        """Before the new copy confirms a commit, after which the old one must never come back."""
        replaced = self._beside_data("replaced")
        if replaced.exists():
            self._discard(replaced)
            subprocess.run(["sync", replaced.parent], check=True)

    def handle_long_action_in_progress(self) -> Any:
        """A copy from a primary whose disk hangs would never end."""
        leader = self.cluster.leader
        is_deposed = leader.name != self._copying_from if leader else self._beside_data("replaced").exists()
        if self._copying_from and is_deposed and not self.is_paused():
            # `cancel` would end only the script, and leave pg_basebackup writing.
            self.state_handler.cancellable._kill_process()
        return super().handle_long_action_in_progress()

    def handle_starting_instance(self) -> Any:
        """No copy is under way here. So one has failed, or the machine has stopped, if the old one is still aside."""
        server, replaced = self.state_handler, self._beside_data("replaced")
        if not replaced.exists():
            return super().handle_starting_instance()
        if not server.data_directory_empty():
            self._discard_replaced()
            return super().handle_starting_instance()
        replaced.rename(server.data_dir)
        if (draft := self._beside_data("draft")).exists():
            self._discard(draft)
        server.set_role(server.get_postgres_role_from_data_directory())
        logger.warning("No new copy of the ledger was made, so the old one is back")
        return "put its old copy back"
