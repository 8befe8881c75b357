"""Builds, runs the checks and tests as plan.py says, and reports. Start it through scripts/test."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from jobs import LOGS, Job, Result, build_tests, start, wait
from plan import REPROS, Machine, Plan

TIMES = Path("target/test-times.tsv")
REMIND_EVERY = 120


def checks() -> list[Job]:
    cargo = "--locked --workspace"
    commands = {
        "fmt": "cargo fmt --all --check",
        "clippy": f"cargo clippy {cargo} --all-targets -- -D warnings",
        "doc-tests": f"cargo test {cargo} --doc --no-fail-fast",
        "lint": "scripts/lint",
        # Its Cargo.toml builds none, so they would never run.
        "no-unit-tests-in-the-simulator": r"! grep -rnE '#\[(\w+::)?test\b' crates/simulator/src",
    }
    if os.geteuid() == 0:
        commands |= {name: f"scripts/repros {state}" for name, state in REPROS.items()}
    else:
        print("The scripts in tests/regression are left out: they need root.")
    env = {"SHARDTIDE": str(Path("target/debug/shardtide").resolve())}
    return [Job("check", name, ["sh", "-c", command], env=env) for name, command in commands.items()]


def run(plan: Plan, jobs: list[Job]) -> list[Result]:
    queues, results = plan.queues(jobs), []
    running: dict[int, tuple[Job, float]] = {}
    reminded = time.monotonic()
    while running or any(queues.values()):
        while job := plan.next(queues, [job for job, _ in running.values()]):
            running[start(job, plan.prefix(job))] = (job, time.monotonic())
        while not (result := wait(running)):
            time.sleep(0.01)
            # So that a test that hangs has its name in the output.
            if (now := time.monotonic()) > reminded + REMIND_EVERY:
                reminded = now
                for job, began in running.values():
                    if now > began + REMIND_EVERY:
                        print(f"running {now - began:6.1f} s {'':12} {job}")
        results.append(result)
        print(f"{result.verdict():7} {result.seconds:6.1f} s {result.cpu_seconds:6.1f} s CPU {result.job}")
        if result.verdict() == "FAILED":
            print(result.cause())
    return results


def report(plan: Plan, results: list[Result]) -> Counter[str]:
    rows = sorted(f"{it.job.suite}\t{it.job.name}\t{it.seconds:.1f}\t{it.cpu_seconds:.1f}\n" for it in results)
    TIMES.write_text("suite\ttest\tseconds\tcpu_seconds\n" + "".join(rows))
    began = min(it.began for it in results)
    print()
    for lane in dict.fromkeys(plan.lane(it.job) for it in results):
        own = [it for it in results if plan.lane(it.job) == lane]
        first, last = min(it.began for it in own) - began, max(it.began + it.seconds for it in own) - began
        cpu_seconds = sum(it.cpu_seconds for it in own)
        print(f"{lane.name.lower()}: {len(own)} from {first:.0f} s to {last:.0f} s, with {cpu_seconds:.0f} s of CPU")
    print(f"Each test's time is in {TIMES}, and its output in {LOGS}.")
    for result in results:
        if result.verdict() == "FAILED":
            print(f"\nFAILED {result.job}\n{result.cause()}")
    return Counter(it.verdict() for it in results)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Runs every check and test, as CI does.")
    parser.add_argument("quick", nargs="?", choices=["quick"], help="leave out the tests that take over 10 s")
    parser.add_argument("--only", metavar="TEXT", nargs="+", help="those with any of these in their suite or name")
    args = parser.parse_args()

    began = time.monotonic()
    every = build_tests() + checks()
    # Writing the programs out would hold up the tests' syncs.
    subprocess.run(["sync", "--file-system", "."], check=True)

    has_fast_disk = subprocess.run(["scripts/fast-disk", "true"], check=False).returncode == 0
    if not has_fast_disk:
        print("So the tests share the machine's disk, fewer at a time, and may be late on a slow one.")
    has_namespaces = subprocess.run(["scripts/runner/own-pids", "true"], check=False).returncode == 0
    plan = Plan(Machine(len(os.sched_getaffinity(0)), has_fast_disk, has_namespaces))
    jobs = [job for job in every if not args.quick or plan.is_quick(job)]
    jobs = [job for job in jobs if not args.only or any(text in str(job) for text in args.only)]
    if not jobs:
        parser.error("no test has such a name")

    shutil.rmtree(LOGS, ignore_errors=True)
    counts = report(plan, run(plan, jobs))
    skipped = counts["skipped"] + len(every) - len(jobs)
    print(f"\nThe tests took {time.monotonic() - began:.0f} s.")
    print(f"{counts['passed']} passed, {counts['FAILED']} failed" + (f", {skipped} skipped" if skipped else ""))
    sys.exit(1 if counts["FAILED"] else 0)


if __name__ == "__main__":
    main()
