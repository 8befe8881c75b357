"""Which jobs may run together, and in what order. It does no I/O. journal/ci.md has the reasons and the figures."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path

from jobs import Job, Launch
from record import Cost

# Each of these keeps a whole disk busy, and is judged by bounds that take the disk to be its own.
DISK_BOUND = (
    "six_drills_keep_every_promise",
    "a_leaver_and_a_helper_lose_index_files",
    "a_clean_fsck_is_true_however_files_were_wrecked",
    "what_nodes_acknowledge_after_their_files_were_deleted_survives_a_restart",
    "a_lost_index_costs_no_space",
)
# Its hundred nodes all work at once in a change, so it is charged far more than its average.
HUNDRED_NODES = "ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing"
# Its change needs some three cores to end within its bound, and is the first to be late on a busy machine.
BUSY_CHANGE = "a_leaver_and_a_helper_lose_index_files"
# It gives a plan for 3,800 nodes two minutes, so it needs a core at its full speed.
SLOW_PLAN = "dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full"

# The share of the time in which processes may wait for a core, for the machine to count as calm.
LOW_PRESSURE = 0.4
# And for it to count as having cores to spare.
SLIGHT_PRESSURE = 0.15
# A cluster's start is a burst, which has to show in the pressure before many more follow.
CORES_PER_START_A_SECOND = 8
SCRIPTS = Path(__file__).resolve().parents[1]


class Lane(Enum):
    """In the order in which they get free cores."""

    DISK = auto()
    """On the machine's own disk, one at a time."""
    TIMED = auto()
    """Has timeouts or bounds in real time, so it must get a core whenever it wants one."""
    COMPUTING = auto()
    """Only computes, at a low priority."""


@dataclass
class Machine:
    cores: int
    """As many as the run may use."""
    has_fast_disk: bool = True
    has_namespaces: bool = True


@dataclass
class Conditions:
    now: float
    is_building: bool = False
    pressure: float = 0
    """Over the last moments."""
    lasting_pressure: float = 0
    """Over the last minute."""


def is_computing(job: Job) -> bool:
    return job.suite == "check" or job.suite.startswith(("simulator/", "protocol/model"))


def has_cluster(job: Job) -> bool:
    return job.suite == "regression" or job.suite.startswith("shardtide/")


def is_judged(job: Job) -> bool:
    """Such a job waits for the computing ones. A busy host slows all of a virtual machine, whatever `nice` says."""
    return "judged::" in job.name or SLOW_PLAN in job.name or job.suite in ("shardtide/drills", "regression")


class Plan:
    def __init__(self, machine: Machine, recorded: Mapping[tuple[str, str], Cost]) -> None:
        self.machine, self.recorded = machine, recorded

    def cost(self, job: Job) -> Cost:
        """A test that is newer than the record is taken to be among the heavier of its kind."""
        guess = Cost(40, 40) if has_cluster(job) else Cost(5, 3)
        if is_computing(job):
            # The judged tests wait for the last of these, which must not be one that runs dozens of seeds in turn.
            guess = Cost(300, 400 if job.suite.startswith("simulator/") else 300)
        return self.recorded.get((job.suite, job.name), guess)

    def lane(self, job: Job) -> Lane:
        if is_computing(job):
            return Lane.COMPUTING
        return Lane.DISK if job.suite.startswith("store/") or any(it in job.name for it in DISK_BOUND) else Lane.TIMED

    def weight(self, job: Job) -> float:
        """The cores that a job is charged."""
        cost, half = self.cost(job), max(self.machine.cores // 2, 1)
        if job.suite.startswith("simulator/"):
            # It is told to run so many seeds at once. The lane stands idle while a wide job waits for its cores.
            return min(max(math.ceil(cost.cpu_seconds / 300), 1), half)
        if HUNDRED_NODES in job.name or BUSY_CHANGE in job.name:
            return 12
        used = cost.cpu_seconds / max(cost.seconds, 0.1)
        if is_computing(job):
            return min(max(used, 1), half)
        # A crowded machine stretches the recorded time, but hardly the processor time. So that alone counts too.
        return max(used, min(cost.cpu_seconds / 60, 1), 0.3 if has_cluster(job) else 0.15)

    def seconds(self, job: Job) -> float:
        cost = self.cost(job)
        if not is_computing(job):
            return cost.seconds
        # One seed can't be shared between cores.
        return max(cost.cpu_seconds / self.weight(job), min(cost.seconds, cost.cpu_seconds))

    def launch(self, job: Job) -> Launch:
        # It tells "never" from "not yet", on a crowded machine too.
        deadline = 600 + min(10 * self.seconds(job), 1800)
        if is_computing(job):
            # No lower, since the simulator takes 30 s without a step for a hang.
            seeds_at_once = {"SIMULATOR_JOBS": str(round(self.weight(job)))}
            return Launch(["nice", "-n", "15"], seeds_at_once, deadline, has_own_session=False)
        prefix = []
        if self.lane(job) == Lane.TIMED and self.machine.has_fast_disk:
            prefix += [f"{SCRIPTS}/fast-disk", "--unchecked"]
        if self.machine.has_namespaces:
            prefix += [f"{SCRIPTS}/runner/own-pids"]
        return Launch(prefix, {}, deadline, has_own_session=True)

    def is_quick(self, job: Job) -> bool:
        if job.suite in ("check", "regression"):
            return job.suite == "check"
        if cost := self.recorded.get((job.suite, job.name)):
            return cost.seconds <= 10 and cost.cpu_seconds <= 10
        # A test that is newer than the record is likely to be about the change at hand.
        return self.lane(job) != Lane.DISK


class Schedule:
    """A run has two phases. The first lasts while anything computes, and the judged jobs are kept for the second."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.queues: dict[Lane, list[Job]] = {lane: [] for lane in Lane}
        self.running: dict[Lane, dict[Job, float]] = {lane: {} for lane in Lane}
        self.next_cluster_at = -math.inf

    def add(self, jobs: Iterable[Job]) -> None:
        """The longest first, so that none is left to run by itself at the end."""
        for job in jobs:
            self.queues[self.plan.lane(job)].append(job)
        for lane in Lane.DISK, Lane.TIMED:
            self.queues[lane].sort(key=lambda job: (not is_judged(job), -self.plan.cost(job).seconds))
        self.queues[Lane.COMPUTING].sort(key=lambda job: (job.suite != "check", -self.plan.seconds(job)))

    def is_done(self) -> bool:
        return not any(self.queues.values()) and not any(self.running.values())

    def is_first_phase(self) -> bool:
        return bool(self.queues[Lane.COMPUTING] or self.running[Lane.COMPUTING])

    def end(self, job: Job) -> None:
        del self.running[self.plan.lane(job)][job]

    def taken(self, *lanes: Lane) -> float:
        return sum(sum(self.running[lane].values()) for lane in lanes)

    def start(self, conditions: Conditions) -> Job | None:
        """A job that may start now. It counts as running until `end`."""
        is_first_phase = self.is_first_phase()
        for lane, queue in self.queues.items():
            job = next((it for it in queue if not (is_first_phase and is_judged(it))), None)
            if job and self.has_room(job, lane, conditions):
                queue.remove(job)
                self.running[lane][job] = self.plan.weight(job)
                if has_cluster(job):
                    self.next_cluster_at = conditions.now + CORES_PER_START_A_SECOND / self.plan.machine.cores
                return job
        return None

    def has_room(self, job: Job, lane: Lane, conditions: Conditions) -> bool:
        """An empty lane has room for any job, however heavy."""
        machine, weight = self.plan.machine, self.plan.weight(job)
        # What is left over is the margin for bursts, and for a slower machine. A shared disk bears less.
        real_time_room = machine.cores / (2 if machine.has_fast_disk else 4)
        if lane == Lane.COMPUTING:
            has_real_time = any(not is_judged(it) for it in self.queues[Lane.TIMED])
            kept = real_time_room if has_real_time or conditions.is_building else self.taken(Lane.DISK, Lane.TIMED)
            return not self.running[lane] or self.taken(lane) + weight <= machine.cores - kept
        if conditions.is_building:
            return False
        if has_cluster(job) and conditions.now < self.next_cluster_at:
            return False
        if conditions.pressure > LOW_PRESSURE:
            if conditions.lasting_pressure > LOW_PRESSURE:
                # Other work keeps the machine busy, and waiting won't end that.
                real_time_room *= 3 / 4
            elif has_cluster(job):
                return False
        elif conditions.pressure < SLIGHT_PRESSURE and not self.is_first_phase():
            real_time_room *= 4 / 3
        if lane == Lane.DISK:
            if machine.has_fast_disk and "judged::" not in job.name:
                return not self.running[lane]
            # With a thousand shards on one real disk they have the least slack of all, so they run by themselves.
            return not self.queues[Lane.TIMED] and self.taken(Lane.DISK, Lane.TIMED) == 0
        return not self.running[lane] or self.taken(Lane.DISK, Lane.TIMED) + weight <= real_time_room
