"""A standby's watch on its primary, in threads beside Patroni's loop. See journal/early-failover.md.

Four times a second it asks the primary for an answer and for a commit, and its own machine for an answer and a sync.
The commit also grows a file and reads it, and its WAL must arrive. Each server tries its own disk past the cache.
Time counts against the primary only while its own machine is prompt. So a load or a stall that all share deposes
nobody. A wrong verdict costs a failover, and never a commit.
"""

import math
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Event, Thread
from typing import Any, NamedTuple

from patroni import psycopg

# All in seconds.
ASK_EVERY = 0.25
# A sound disk syncs in a hundredth of this. Uploads take several commits each, and turns of three coordinators.
LATE = 0.4
# A server is late only if it takes this many times as long as another.
LATE_FACTOR = 4
# A standby whose own thread or PostgreSQL takes longer can't tell who is slow.
STARVED = 0.5
# A disk may stall for a few seconds and be well, so a primary that answers has longer.
SILENT_FOR, LATE_FOR = 3, 6
TRY_DISK_EVERY = 1
# In bytes. It is more than the commit's file, so a standby that is as full as its primary fails too.
GROWTH = 128 << 10

ANSWER = "SELECT 1 WHERE NOT pg_catalog.pg_is_in_recovery()"
# It is synced like any commit, but waits for no standby and takes no lock. It also says how long this standby takes.
# The series doesn't fit in `work_mem`, so PostgreSQL writes it to a new file, and reads it back.
COMMIT = """SELECT (SELECT extract(epoch FROM max(flush_lag)) FROM pg_catalog.pg_stat_replication
                    WHERE application_name = %s), pg_catalog.pg_logical_emit_message(true, 'shardtide', '')
            WHERE NOT pg_catalog.pg_is_in_recovery() AND (SELECT count(*) FROM generate_series(1, 4000)) > 0"""
OWN_POSITION = "SELECT pg_catalog.pg_last_wal_receive_lsn(), pg_catalog.pg_last_wal_replay_lsn()"
CONNECTION = {
    "application_name": "Patroni watch",
    "options": "-c synchronous_commit=local -c work_mem=64kB",
    "connect_timeout": 2,
    # After a cut has healed, a new connection is quicker than the old one's next retransmission.
    "tcp_user_timeout": 2000,
    "keepalives_idle": 1,
    "keepalives_interval": 1,
}


class Reading(NamedTuple):
    # Whether a try has ended well since the last reading.
    is_new: bool
    # How long the last took, or the next has been awaited if that is longer.
    delay: float


@dataclass
class Suspicion:
    """For how long the primary has failed while this machine hasn't."""

    silent: float = 0
    late: float = 0
    unsent: float = 0

    def note(self, elapsed: float, answer: Reading, commit: Reading, own_answer: float, own_sync: float) -> None:
        is_awake = max(elapsed - ASK_EVERY, own_answer) < STARVED
        if answer.is_new:
            self.silent = 0
        elif is_awake:
            self.silent += elapsed
        if commit.is_new and commit.delay < max(LATE, LATE_FACTOR * own_sync):
            self.late = 0
        elif is_awake and LATE_FACTOR * own_sync < commit.delay:
            self.late += elapsed

    def note_wal(self, elapsed: float, stands_still: bool, own_delay: float) -> None:
        """One standby may stand still by its own fault. A takeover needs both to."""
        if not stands_still:
            self.unsent = 0
        elif max(elapsed - ASK_EVERY, own_delay) < STARVED:
            self.unsent += elapsed

    def verdict(self) -> str | None:
        if self.silent >= SILENT_FOR:
            return "it doesn't answer"
        if self.late >= LATE_FOR:
            return "its disk is slow, full or hung"
        return "it sends no WAL" if self.unsent >= LATE_FOR else None


class Probe(Thread):
    """Tries something until the watch ends. A try may hang for as long as the fault lasts."""

    def __init__(self, attempt: Callable[[], None], ended: Event, pause: float = ASK_EVERY) -> None:
        super().__init__(daemon=True)
        self._attempt, self._ended, self._pause = attempt, ended, pause
        self._is_new, self._took = False, 0.0
        self._awaited_since: float | None = None

    def run(self) -> None:
        while not self._ended.is_set():
            began = self._awaited_since = self._awaited_since or time.monotonic()
            try:
                self._attempt()
            except (psycopg.Error, LookupError, OSError):
                pass
            else:
                self._took, self._awaited_since, self._is_new = time.monotonic() - began, None, True
            self._ended.wait(self._pause)
        del self._attempt  # With its connection.

    def read(self) -> Reading:
        is_new, since = self._is_new, self._awaited_since
        if is_new:
            self._is_new = False
        return Reading(is_new, max(self._took, time.monotonic() - since if since else 0))


class Statement:
    """One statement, on a connection of its own."""

    def __init__(self, address: dict[str, Any], sql: str, *values: str) -> None:
        self._address, self._sql, self._values = address, sql, values
        self._connection: Any = None
        self.row: Any = None

    def run(self) -> None:
        try:
            self._connection = self._connection or psycopg.connect(**self._address | CONNECTION)
            with self._connection.cursor() as cursor:
                cursor.execute(self._sql, self._values or None)
                row = cursor.fetchone()
        except psycopg.Error:
            self._connection = None
            raise
        if row is None:
            raise LookupError("it isn't a primary")
        self.row = row

    def run_or_be_refused(self) -> None:
        """A prompt refusal shows as well as an answer that this machine isn't starved."""
        try:
            self.run()
        except psycopg.Error:
            self.row = None


def sync(file: Path) -> None:
    descriptor = os.open(file, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        os.write(descriptor, os.urandom(512))
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)


def grow_and_read(file: Path) -> None:
    try:
        with file.open("w+b") as opened:
            opened.write(os.urandom(GROWTH))
            opened.flush()
            os.fsync(opened.fileno())
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(opened.fileno(), GROWTH, 0)
    finally:
        with suppress(OSError):
            file.unlink()


class Disk(Probe):
    """Of this machine, in any role. What PostgreSQL reads for a standby's probe may all come from the cache."""

    def __init__(self, folder: Path) -> None:
        super().__init__(lambda: grow_and_read(folder / "growth"), Event(), TRY_DISK_EVERY)
        self.folder = folder

    def is_failing(self) -> bool:
        """One that is only slow shows in the commits."""
        since = self._awaited_since
        return bool(since and time.monotonic() - since >= SILENT_FOR)


class Watch(Thread):
    """Of one primary, until `ended` is set. `wake` is called whenever its verdict changes."""

    def __init__(
        self, name: str, primary: dict[str, Any], own: dict[str, Any], disk: Disk, wake: Callable[[], None]
    ) -> None:
        super().__init__(daemon=True)
        self.ended, self._disk, self._wake = Event(), disk, wake
        # The primary's word on its own disk.
        self.says_disk_fails = False
        self.verdict: str | None = None
        # Whether the primary answers and commits.
        self.is_sound = False
        self._commit = Statement(primary, COMMIT, name)
        answer, self._own = Statement(primary, ANSWER), Statement(own, OWN_POSITION)
        attempts = answer.run, self._commit.run, self._own.run_or_be_refused, lambda: sync(disk.folder / "watch")
        self._probes = [Probe(it, self.ended) for it in attempts]

    def run(self) -> None:
        for probe in self._probes:
            probe.start()
        suspicion, last, has_answered, position = Suspicion(), time.monotonic(), False, None
        while not self.ended.wait(ASK_EVERY):
            answer, commit, own_answer, own_sync = (it.read() for it in self._probes)
            now, row = time.monotonic(), self._commit.row
            if self.says_disk_fails:
                commit = Reading(False, max(commit.delay, SILENT_FOR))
            self.is_sound = bool(row) and commit.delay < SILENT_FOR
            before, position = position, self._own.row
            # One that has never answered it as a primary keeps its whole lease.
            has_answered |= answer.is_new
            if has_answered:
                # The row is of the last commit that has ended, so it grows old while the next hangs.
                flush_lag = float(row[0] or 0) if self.is_sound else 0
                own_disk = math.inf if self._disk.is_failing() else own_sync.delay
                suspicion.note(now - last, answer, commit, own_answer.delay, max(own_disk, flush_lag))
                stands_still = self.is_sound and position is not None and position == before
                suspicion.note_wal(now - last, stands_still, max(own_answer.delay, own_disk, flush_lag))
            last = now
            if self.verdict != suspicion.verdict():
                self.verdict = suspicion.verdict()
                self._wake()
