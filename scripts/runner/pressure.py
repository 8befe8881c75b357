"""How starved the machine's processes have been, by the kernel's counters."""

import time
from bisect import bisect_right
from dataclasses import dataclass
from pathlib import Path

SAMPLE_EVERY = 0.25
PRESSURE = Path("/proc/pressure")


@dataclass
class Sample:
    """Counters that only grow."""

    at: float
    waited_for_cpu: float
    waited_for_io: float
    stolen_ticks: int
    wanted_ticks: int

    @staticmethod
    def now() -> "Sample":
        def waited(resource: str) -> float:
            if not PRESSURE.exists():
                return 0
            return int((PRESSURE / resource).read_text().split("total=")[1].split()[0]) / 1e6

        user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        return Sample(time.monotonic(), waited("cpu"), waited("io"), steal, user + nice + system + irq + softirq + steal)


@dataclass
class Pressure:
    """Shares of the time, from 0 to 1."""

    cpu: float
    io: float
    stolen: float

    @staticmethod
    def between(first: Sample, last: Sample) -> "Pressure":
        seconds = max(last.at - first.at, SAMPLE_EVERY)
        # An idle machine's few ticks say nothing, so they count as at least a core's.
        wanted = max(last.wanted_ticks - first.wanted_ticks, seconds * 100)
        return Pressure(
            (last.waited_for_cpu - first.waited_for_cpu) / seconds,
            (last.waited_for_io - first.waited_for_io) / seconds,
            (last.stolen_ticks - first.stolen_ticks) / wanted,
        )

    @property
    def starvation(self) -> float:
        """A virtual machine's kernel doesn't count the time that its host takes as pressure."""
        return max(self.cpu, self.stolen)

    def __str__(self) -> str:
        return f"CPU pressure {self.cpu:.0%}, I/O pressure {self.io:.0%}, stolen time {self.stolen:.0%}"


class Gauge:
    def __init__(self) -> None:
        self.samples = [Sample.now()]

    def sample(self) -> None:
        if time.monotonic() >= self.samples[-1].at + SAMPLE_EVERY:
            self.samples.append(Sample.now())

    def at(self, moment: float) -> Sample:
        return self.samples[max(bisect_right(self.samples, moment, key=lambda it: it.at) - 1, 0)]

    def between(self, began: float, ended: float) -> Pressure:
        return Pressure.between(self.at(began), self.at(ended))

    def last(self, seconds: float) -> Pressure:
        return self.between(self.samples[-1].at - seconds, self.samples[-1].at)

    def describe(self, began: float, ended: float) -> str:
        windows = [self.between(began + it - 1, began + it + 1) for it in range(int(ended - began) + 1)]
        worst = Pressure(*(max(getattr(it, part) for it in windows) for part in ("cpu", "io", "stolen")))
        unknown = "" if PRESSURE.exists() else " This kernel doesn't measure pressure."
        return f"{self.between(began - 1, ended)}. Over the worst 2 s: {worst}.{unknown}"
