"""A job is one test or check, in a process of its own. This starts one, and ends it at its deadline."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from types import FrameType
from typing import NoReturn

LOGS = Path("target/test-logs")
PR_SET_CHILD_SUBREAPER = 36
# As `timeout` has it.
OVERDUE = 124


@dataclass(eq=False)
class Job:
    suite: str
    """`PACKAGE` for unit tests, `PACKAGE/TARGET` for the others, `regression` or `check`."""
    name: str
    command: list[str] = field(default_factory=list)
    folder: str = "."
    env: dict[str, str] = field(default_factory=dict)
    repeat: int = 0
    """Which run this is, from 1, of a job that has several."""

    def __str__(self) -> str:
        return f"{self.suite} {self.name}"

    @property
    def log(self) -> Path:
        run = f".{self.repeat}" if self.repeat else ""
        return LOGS / self.suite / f"{self.name.replace('::', '.')}{run}.log"


@dataclass
class Launch:
    """How a job is run."""

    prefix: list[str]
    env: dict[str, str]
    deadline: float
    has_own_session: bool
    """The kernel may share the processors out by sessions first, and by `nice` only within one."""


@dataclass
class Result:
    job: Job
    code: int
    began: float
    seconds: float
    cpu_seconds: float

    def output(self) -> str:
        return self.job.log.read_text(errors="replace")

    def has_passed(self) -> bool:
        """A test has passed only if it says so. One that is ignored, or a name that matches nothing, exits with 0 too."""
        says_so = self.job.suite in ("check", "regression") or "test result: ok. 1 passed;" in self.output()
        return self.code == 0 and says_so

    def cause(self) -> str:
        """The first lines of each of the first panics, or else the end of the output."""
        panics = re.findall(r"^.*panicked at .*(?:\n(?!note: run with|stack backtrace).+){0,6}", self.output(), re.MULTILINE)
        lines = "\n".join(panics[:3]).splitlines() or self.output().splitlines()[-40:]
        ending = "ended at its deadline" if self.code == OVERDUE else f"exit code {self.code}"
        return "\n".join(f"    {line[:400]}" for line in [*lines, f"({ending}, log in {self.job.log})"])


class Running:
    """A child that ends with the job, and leaves nothing of it behind.

    It adopts the job's orphans, such as a detached cluster, so that their processor time counts as its own.
    """

    def __init__(self, job: Job, launch: Launch) -> None:
        job.log.parent.mkdir(parents=True, exist_ok=True)
        self.job, self.began, self.pid = job, time.monotonic(), os.fork()
        if self.pid == 0:
            supervise(job, launch)

    def result(self) -> Result | None:
        pid, status, usage = os.wait4(self.pid, os.WNOHANG)
        if pid == 0:
            return None
        seconds, cpu_seconds = time.monotonic() - self.began, usage.ru_utime + usage.ru_stime
        return Result(self.job, os.waitstatus_to_exitcode(status), self.began, seconds, cpu_seconds)

    def stop(self) -> None:
        os.kill(self.pid, signal.SIGTERM)
        os.waitpid(self.pid, 0)


ENDINGS = (signal.SIGALRM, signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def supervise(job: Job, launch: Launch) -> NoReturn:
    def give_up(number: int, _: FrameType | None) -> NoReturn:
        signal.pthread_sigmask(signal.SIG_BLOCK, ENDINGS)
        raise SystemExit(OVERDUE if number == signal.SIGALRM else 128 + number)

    code = 127
    try:
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        with job.log.open("a", buffering=1) as log:
            try:
                for number in ENDINGS:
                    signal.signal(number, give_up)
                signal.setitimer(signal.ITIMER_REAL, launch.deadline)
                child = subprocess.Popen(
                    launch.prefix + job.command,
                    cwd=job.folder,
                    env=os.environ | launch.env | job.env,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=launch.has_own_session,
                )
                while (ended := os.wait())[0] != child.pid:
                    pass
                signal.pthread_sigmask(signal.SIG_BLOCK, ENDINGS)
                code = os.waitstatus_to_exitcode(ended[1])
            except OSError as error:
                log.write(f"It could not be started: {error}\n")
            except SystemExit as ending:
                code = int(str(ending.code))
                if code == OVERDUE:
                    log.write(f"\nIt had not ended after {launch.deadline:.0f} s. Its processes:\n{process_tree()}")
        end_descendants()
    finally:
        os._exit(code if code >= 0 else 128 - code)


def children(pid: int | str = "self") -> list[int]:
    found = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            found += [int(it) for it in (thread / "children").read_text().split()]
    return found


def process_tree() -> str:
    pids = children()
    for pid in pids:
        pids += children(pid)
    command = ["ps", "--forest", "-o", "pid,stat,time,wchan:20,args", "-p", ",".join(map(str, pids))]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def end_descendants() -> None:
    """A killed child's children become ours. A child's id is nobody else's until we have waited for it."""
    give_up_at = time.monotonic() + 10  # One may be stuck in the kernel.
    while (pids := children()) and time.monotonic() < give_up_at:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, os.WNOHANG)
        time.sleep(0.01)
