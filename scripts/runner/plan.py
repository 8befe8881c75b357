"""Which jobs may run together, and in what order. journal/ci.md has the reasons and the figures."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

from jobs import Job

RECORD = Path(".config/test-times.tsv")

# Each of these keeps a whole disk busy, and is judged by bounds that take the disk to be its own.
DISK_BOUND = (
    "six_drills_keep_every_promise",
    "a_leaver_and_a_helper_lose_index_files",
    "a_clean_fsck_is_true_however_files_were_wrecked",
    "what_nodes_acknowledge_after_their_files_were_deleted_survives_a_restart",
    "a_lost_index_costs_no_space",
)
# Its hundred nodes need the processors to themselves.
HUNDRED_NODES = "ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing"
# It gives a plan for 3,800 nodes two minutes, so it needs a core at its full speed.
SLOW_PLAN = "dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full"
# The checks that run black-box scripts, and the state of those in the index.
REPROS = {"open-repros": "open", "guarded-repros": "guarded"}


class Lane(Enum):
    DISK = auto()
    """On the machine's own disk, one at a time."""
    TIMED = auto()
    """Has timeouts or bounds in real time, so it must get a core whenever it wants one."""
    COMPUTING = auto()
    """Only computes, at a low priority, on whatever the others leave."""
    QUIET = auto()
    """Once the timed and computing jobs have ended."""
    ALONE = auto()
    """Once everything else has ended."""


@dataclass
class Cost:
    seconds: float
    cpu_seconds: float


@dataclass
class Machine:
    cores: int
    has_fast_disk: bool
    has_namespaces: bool


class Plan:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        rows = (line.split("\t") for line in RECORD.read_text().splitlines()[1:])
        self.recorded = {f"{suite} {name}": Cost(float(wall), float(cpu)) for suite, name, wall, cpu in rows}

    def cost(self, job: Job) -> Cost:
        """A test that is newer than the record is taken to be among the heavier of its kind."""
        guess = Cost(30, 60) if job.suite.startswith(("shardtide/", "simulator/")) else Cost(5, 5)
        return self.recorded.get(str(job), guess)

    def lane(self, job: Job) -> Lane:
        if job.suite == "check":
            return Lane.QUIET if job.name in REPROS else Lane.COMPUTING
        if job.suite.startswith(("simulator/", "protocol/model")):
            return Lane.COMPUTING
        if job.suite.startswith("store/") or any(it in job.name for it in DISK_BOUND):
            return Lane.DISK if self.machine.has_fast_disk else Lane.ALONE
        if SLOW_PLAN in job.name:
            return Lane.QUIET
        return Lane.ALONE if HUNDRED_NODES in job.name else Lane.TIMED

    def weight(self, job: Job) -> float:
        """How much of its lane a job takes, where the lane has room for 1."""
        lane, cost, cores = self.lane(job), self.cost(job), max(self.machine.cores, 4)
        if lane == Lane.COMPUTING:
            # A range of seeds has a process for each core, and a process may take a gigabyte.
            return 1 / 3 if job.suite == "simulator/seeds" else 1 / cores
        if lane == Lane.TIMED:
            wanted = max(cost.cpu_seconds / max(cost.seconds, 1), 0.5)
            if job.suite.startswith("shardtide/"):
                # A cluster works in bursts, which its average hides, and more so the longer it runs.
                wanted = max(wanted, 1, min(cost.cpu_seconds / 30, 3))
            # What is left over is the margin for a slower machine. A shared disk bears less.
            share = 1 / 2 if self.machine.has_fast_disk else 1 / 4
            return wanted / max(cores * share, 2)
        return 8 / cores if lane == Lane.QUIET else 1

    def is_judged(self, job: Job) -> bool:
        """Such a job waits for the computing ones. A busy host slows all of a virtual machine, whatever `nice` says."""
        return "judged::" in job.name or job.suite == "shardtide/drills"

    def prefix(self, job: Job) -> list[str]:
        """What the job's command runs under."""
        lane = self.lane(job)
        if lane == Lane.COMPUTING:
            # No lower, since the simulator takes 30 s without a step for a hang.
            return ["nice", "-n", "15"]
        scripts = Path("scripts").resolve()
        own_pids = [f"{scripts}/runner/own-pids"] if self.machine.has_namespaces else []
        if lane == Lane.DISK or not self.machine.has_fast_disk:
            return own_pids
        return [f"{scripts}/fast-disk", "--unchecked", *own_pids]

    def is_quick(self, job: Job) -> bool:
        if job.suite == "check":
            return job.name not in REPROS
        if cost := self.recorded.get(str(job)):
            return cost.seconds <= 10 and cost.cpu_seconds <= 10
        # A test that is newer than the record is likely to be about the change at hand.
        return self.lane(job) in (Lane.TIMED, Lane.COMPUTING)

    def queues(self, jobs: Iterable[Job]) -> dict[Lane, list[Job]]:
        """The longest first, so that none is left to run by itself at the end."""
        queues: dict[Lane, list[Job]] = {lane: [] for lane in Lane}
        for job in sorted(jobs, key=lambda job: (job.suite != "check", -self.cost(job).seconds)):
            queues[self.lane(job)].append(job)
        return queues

    def next(self, queues: dict[Lane, list[Job]], running: list[Job]) -> Job | None:
        """Takes a job that may start now out of its queue."""
        busy = {lane for lane in Lane if queues[lane]} | {self.lane(job) for job in running}
        waits_for = {Lane.QUIET: {Lane.TIMED, Lane.COMPUTING}, Lane.ALONE: set(Lane) - {Lane.ALONE}}
        for lane, queue in queues.items():
            if not busy.isdisjoint(waits_for.get(lane, ())):
                continue
            ready = (job for job in queue if not (Lane.COMPUTING in busy and self.is_judged(job)))
            if first := next(ready, None):
                taken = sum(self.weight(job) for job in running if self.lane(job) == lane)
                if taken == 0 or taken + self.weight(first) <= 1.001:
                    queue.remove(first)
                    return first
        return None
