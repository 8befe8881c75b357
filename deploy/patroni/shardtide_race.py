"""No two of the servers wait for each other to lead. See journal/two-sound-machines.md.

Three vetoes never end: /sync, the record and the timelines. These rules end only those that protect no commit.

15. A request for a switchover binds the race only when it is due, to a server that /sync names, and not for long.
16. The last primary doesn't wait for a server on an earlier timeline, however long its WAL is.
17. From a takeover until a standby is named, /sync lists the timelines that were claimed. Each has every commit.

As with rule 9's note, the write that lets a standby confirm commits erases the list, in any release.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from typing import Any

from patroni.dcs import Cluster
from shardtide_unconfirmed import UnconfirmedHa

# For how many seconds with no leader a switchover's candidate is waited for.
OBEY_FOR = 5


class RaceHa(UnconfirmedHa):
    cluster: Cluster

    def __init__(self, patroni: Any) -> None:
        super().__init__(patroni)
        self._unlocked_since: float | None = None

    # Rule 15.

    def load_cluster_from_dcs(self) -> None:
        super().load_cluster_from_dcs()
        self._unlocked_since = (self._unlocked_since or time.monotonic()) if self.cluster.is_unlocked() else None

    def _is_request_due(self) -> bool:
        request, soon = self.cluster.failover, datetime.now(UTC) + timedelta(seconds=self.dcs.loop_wait)
        return bool(request and (not request.scheduled_at or request.scheduled_at.timestamp() <= soon.timestamp()))

    def _request_binds(self) -> bool:
        request, sync = self.cluster.failover, self.cluster.sync
        if not request or not request.leader or self.is_paused():
            return True
        is_lawful = not request.candidate or sync.is_empty or sync.matches(request.candidate, True)
        is_fresh = not self._unlocked_since or time.monotonic() - self._unlocked_since < OBEY_FOR
        return bool(self._is_request_due() and is_lawful and is_fresh)

    @contextmanager
    def _without_idle_request(self) -> Iterator[None]:
        """The winner must still see it, to erase it."""
        cluster = self.cluster
        if not self._request_binds():
            # Its `_replace` fails, since it has a `len` of its own.
            self.cluster = Cluster(**cluster._asdict() | {"failover": None})
        try:
            yield
        finally:
            self.cluster = cluster

    def is_healthiest_node(self) -> bool:
        with self._without_idle_request():
            return super().is_healthiest_node()

    def _stand_in(self) -> str | None:
        with self._without_idle_request():
            return super()._stand_in()

    # Rule 16.

    def _is_healthiest_node(self, members: Any, *arguments: Any, **named: Any) -> bool:
        """Patroni compares places without their timelines, and rule 2 has the other one wait."""
        server = self.state_handler
        if self.cluster.sync.leader_matches(server.name):
            own = self._own_position()[0]
            answers = self.fetch_nodes_statuses([it for it in members if it.name != server.name and it.api_url])
            members = [it.member for it in answers if not (it.in_recovery and 0 < it.timeline < own)]
        return bool(super()._is_healthiest_node(members, *arguments, **named))

    # Rule 17.

    def _was_primary(self) -> bool:
        """A successor that has yet to be promoted is as much a standby as before, and may lack what another has."""
        claimed = self._successors()
        return super()._was_primary() and (claimed is None or self._own_position()[0] in claimed)

    def _position_with_every_commit(self) -> tuple[int, int] | None:
        own = self._own_position()[0]
        return super()._position_with_every_commit() or ((own, 0) if own in (self._successors() or []) else None)
