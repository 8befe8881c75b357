"""Builds, runs the checks and tests as plan.py says, and reports. Start it through scripts/test or scripts/stress."""

import argparse
import dataclasses
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NoReturn

import record
import suites
from jobs import LOGS, Job, Launch, Result, Running
from plan import LOW_PRESSURE, Conditions, Lane, Machine, Plan, Schedule, is_judged
from pressure import Gauge
from record import Cost

TIMES = Path("target/test-times.tsv")
REMIND_EVERY = 120
SEED = "SHARDTIDE_TEST_SEED"
# How many cores a stressed test shares with busy loops, unless it is told.
CONTENDED_CORES = 4


class Run:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.gauge, self.began = args, Gauge(), time.monotonic()
        every_core = sorted(os.sched_getaffinity(0))
        self.cores = min(args.cores or (CONTENDED_CORES if args.stress else len(every_core)), len(every_core))
        self.contended = random.sample(every_core, self.cores) if args.stress else []
        # Stress fills all of its cores, and not half.
        self.plan = Plan(Machine(self.cores * (2 if args.stress else 1)), record.read())
        self.schedule = Schedule(self.plan)
        self.running: list[Running] = []
        self.busy_loops: list[Running] = []
        self.results: list[Result] = []
        self.failures: list[str] = []
        self.left_out = 0

    def is_named(self, job: Job) -> bool:
        return not self.args.only or any(text in str(job) for text in self.args.only)

    def add(self, jobs: list[Job]) -> None:
        wanted = [job for job in jobs if self.is_named(job) and (not self.args.quick or self.plan.is_quick(job))]
        self.left_out += len(jobs) - len(wanted)
        if self.args.stress:
            wanted = [dataclasses.replace(job, repeat=it + 1) for it in range(self.args.stress) for job in wanted]
        if wanted:
            self.schedule.add(wanted)

    def named_suites(self) -> list[suites.Suite] | None:
        if not self.args.only:
            return None
        needs_program = any(map(self.is_named, suites.regression_scripts()))
        return [
            suite
            for suite in suites.all_suites()
            if any(suite.may_have(text, self.plan.recorded) for text in self.args.only)
            or (needs_program and suite.name == suites.WITH_THE_PROGRAM)
        ]

    def prepare(self) -> None:
        """Installs and builds. What only computes starts meanwhile, as soon as it is built."""
        build_cores = self.args.cores or min(len(os.sched_getaffinity(0)), 8 if self.args.stress else self.cores)
        build = suites.Build(self.named_suites(), build_cores)
        install = subprocess.Popen(["true" if self.args.no_install else "scripts/install-test-tools"])
        while None in (build.process.poll(), install.poll()):
            self.add(build.new_jobs())
            if not self.args.stress:
                self.step(is_building=True)
            time.sleep(0.1)
        if build.process.returncode or install.returncode:
            sys.exit(f"The {'build' if build.process.returncode else 'installation'} failed.\n0 passed, 1 failed")
        self.add(build.new_jobs() + suites.checks() + suites.regression_scripts())
        # Writing the programs out would hold up the tests' syncs.
        subprocess.run(["sync", "--file-system", "."], check=True)
        print(f"Installed and built in {time.monotonic() - self.began:.0f} s.")

        machine = self.plan.machine
        machine.has_fast_disk = subprocess.run(["scripts/fast-disk", "true"], check=False).returncode == 0
        if not machine.has_fast_disk:
            print("So the tests share the machine's disk, fewer at a time, and may be late on a slow one.")
        machine.has_namespaces = subprocess.run(["scripts/runner/own-pids", "true"], check=False).returncode == 0

    def launch(self, job: Job) -> Launch:
        launch = self.plan.launch(job)
        job.env = job.env | {SEED: os.environ.get(SEED) or str(random.getrandbits(32))}
        if self.contended:
            launch.prefix = ["taskset", "-c", ",".join(map(str, self.contended)), *launch.prefix]
        return launch

    def step(self, is_building: bool = False) -> None:
        self.gauge.sample()
        for child in list(self.running):
            if result := child.result():
                self.running.remove(child)
                self.schedule.end(child.job)
                self.note(result)
        conditions = Conditions(time.monotonic(), is_building)
        if self.args.stress:
            # The same for each run, whatever the machine's other cores do.
            conditions.pressure = LOW_PRESSURE
        else:
            conditions.pressure = self.gauge.last(2).starvation
            conditions.lasting_pressure = self.gauge.last(60).starvation
        while job := self.schedule.start(conditions):
            self.running.append(Running(job, self.launch(job)))

    def note(self, result: Result) -> None:
        self.results.append(result)
        verdict = "passed" if result.has_passed() else "FAILED"
        print(f"{verdict:7} {result.seconds:6.1f} s {result.cpu_seconds:6.1f} s CPU {result.job}")
        if verdict == "FAILED":
            cause = f"{result.cause()}\n    {self.gauge.describe(result.began, result.began + result.seconds)}"
            if result.job.suite == "shardtide/cluster":
                cause += f"\n    {SEED}={result.job.env[SEED]}"
            self.failures.append(f"FAILED {result.job}\n{cause}")
            print(cause)

    def run(self) -> None:
        self.prepare()
        if self.schedule.is_done() and not self.results:
            sys.exit("No test has such a name.")
        for core in self.contended:
            busy_loop = Job("stress", f"core-{core}", ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
            self.busy_loops.append(Running(busy_loop, Launch([], {}, 4 * 3600, has_own_session=True)))
        reminded = time.monotonic()
        while not self.schedule.is_done():
            self.step()
            time.sleep(0.02)
            if (now := time.monotonic()) > reminded + REMIND_EVERY:
                reminded, waiting = now, sum(map(len, self.schedule.queues.values()))
                print(f"After {now - self.began:.0f} s, {len(self.running)} run and {waiting} wait. {self.gauge.last(REMIND_EVERY)}.")
                for child in self.running:
                    if now > child.began + REMIND_EVERY:
                        print(f"running {now - child.began:6.1f} s {'':12} {child.job}")

    def report(self) -> NoReturn:
        if not self.args.stress:
            record.write({(it.job.suite, it.job.name): Cost(it.seconds, it.cpu_seconds) for it in self.results}, TIMES)
        print()
        for lane in Lane:
            for judged in False, True:
                if own := [it for it in self.results if self.plan.lane(it.job) == lane and is_judged(it.job) == judged]:
                    first = min(it.began for it in own) - self.began
                    last = max(it.began + it.seconds for it in own) - self.began
                    name, cpu_seconds = lane.name.lower() + ", judged" * judged, sum(it.cpu_seconds for it in own)
                    print(f"{name}: {len(own)} from {first:.0f} s to {last:.0f} s, with {cpu_seconds:.0f} s of CPU")
        print(f"Each test's output is in {LOGS}" + ("." if self.args.stress else f", and its time in {TIMES}."))
        for failure in self.failures:
            print(f"\n{failure}")
        seconds = time.monotonic() - self.began
        print(f"\nIt all took {seconds:.0f} s. {self.gauge.last(seconds)}.")
        left_out = f", {self.left_out} left out" if self.left_out and not self.args.only else ""
        print(f"{len(self.results) - len(self.failures)} passed, {len(self.failures)} failed{left_out}")
        sys.exit(1 if self.failures else 0)


def positive(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Runs every check and test, as CI does.")
    parser.add_argument("quick", nargs="?", choices=["quick"], help="leave out the tests that take over 10 s")
    parser.add_argument("--only", metavar="TEXT", nargs="+", help="those with any of these in their suite or name")
    parser.add_argument("--cores", metavar="N", type=positive, help="use about so many cores, and not all")
    parser.add_argument("--no-install", action="store_true", help="use the tools that are there")
    parser.add_argument("--stress", metavar="RUNS", type=positive, help="run each so often, on cores that are kept busy")
    args = parser.parse_args()
    if args.stress and not args.only:
        parser.error("--stress needs --only")

    # In a fresh clone this is not the tests' Python, and pyenv has put its own folder before theirs.
    os.environ["PATH"] = f"{Path.cwd()}/target/clients/bin:{os.environ['PATH']}"
    shutil.rmtree(LOGS, ignore_errors=True)
    for number in signal.SIGTERM, signal.SIGHUP, signal.SIGINT:
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    run = Run(args)
    try:
        run.run()
    finally:
        for child in run.running + run.busy_loops:
            child.stop()
    run.report()


if __name__ == "__main__":
    main()
