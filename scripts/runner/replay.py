#!/usr/bin/env python3
"""Plays the plan on a record of times, and says how long a run takes after its build if each job takes as long again."""

import argparse
from pathlib import Path

import record
from jobs import Job
from plan import Conditions, Lane, Machine, Plan, Schedule, is_judged

STEP = 0.05


def replay(plan: Plan, jobs: list[Job], pressure: float = 0) -> dict[Job, tuple[float, float]]:
    """When each job begins and ends."""
    schedule, now = Schedule(plan), 0.0
    schedule.add(jobs)
    spans = {}
    while not schedule.is_done():
        while job := schedule.start(Conditions(now, pressure=pressure, lasting_pressure=pressure)):
            spans[job] = (now, now + plan.seconds(job))
        now += STEP
        for job in [job for lane in schedule.running.values() for job in lane if spans[job][1] <= now]:
            schedule.end(job)
    return spans


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("times", nargs="?", type=Path, default=record.RECORD)
    parser.add_argument("--cores", type=int, default=32)
    parser.add_argument("--pressure", type=float, default=0, help="from 0 to 1, all through the run")
    args = parser.parse_args()
    plan = Plan(Machine(args.cores), record.read(args.times))
    spans = replay(plan, [Job(*test) for test in plan.recorded], args.pressure)
    for lane in Lane:
        for judged in False, True:
            if jobs := [it for it in spans if plan.lane(it) == lane and is_judged(it) == judged]:
                first, last = min(spans[it][0] for it in jobs), max(spans[it][1] for it in jobs)
                used = sum(plan.cost(it).cpu_seconds for it in jobs)
                charged = sum(plan.weight(it) * plan.seconds(it) for it in jobs)
                name = lane.name.lower() + ", judged" * judged
                print(f"{name}: {len(jobs)} from {first:.0f} s to {last:.0f} s, using {used:.0f} s of CPU and charged {charged:.0f}")
    seconds = max(end for _, end in spans.values())
    busy = sum(it.cpu_seconds for it in plan.recorded.values()) / seconds / args.cores
    print(f"{seconds / 60:.1f} minutes, with the cores {busy:.0%} busy")


if __name__ == "__main__":
    main()
