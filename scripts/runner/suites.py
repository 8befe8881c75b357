"""Finds the jobs: the checks, the regression scripts, and the tests of each suite as soon as it is built."""

import json
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from jobs import LOGS, Job

Message = dict[str, Any]

PROGRAM = Path("target/debug/shardtide")
# The smallest suite that brings the program with it, built just as for the other tests.
WITH_THE_PROGRAM = "shardtide/drills"
# These run again with the other code, as the suite `NAME_on_red_stuff`: the tests that begin with any of these.
ALSO_ON_RED_STUFF = {
    "recovery/rebuild": [""],
    # Those that repair or read slivers.
    "node/in_process": [
        *("abandoned::", "bound::", "duplicates::", "fsck::", "hung_disk::", "lookups::", "previous_holders::"),
        *("reports::", "stalled::", "strays::", "uncallable::", "unseen_losses::"),
    ],
}


def checks() -> list[Job]:
    cargo = "--locked --workspace"
    commands = {
        "fmt": "cargo fmt --all --check",
        "clippy": f"cargo clippy {cargo} --all-targets -- -D warnings",
        "doc-tests": f"cargo test {cargo} --doc --no-fail-fast",
        "lint": "scripts/lint",
        "runner": "python3 -B -m unittest discover scripts/runner",
        # Its Cargo.toml builds none, so they would never run.
        "no-unit-tests-in-the-simulator": r"! grep -rnE '#\[(\w+::)?test\b' crates/simulator/src",
    }
    return [Job("check", name, ["sh", "-c", command]) for name, command in commands.items()]


def regression_scripts() -> list[Job]:
    jobs = {}
    for line in Path("tests/regression/index.tsv").read_text().splitlines()[1:]:
        bug, state, _, path = line.split("\t")
        if state in ("open", "guarded"):
            env = {"SHARDTIDE": str(PROGRAM.resolve()), "LOGS": str(LOGS.resolve() / "regression/output")}
            jobs[path] = Job("regression", f"{bug}::{Path(path).stem}", ["scripts/repros", path], env=env)
    return list(jobs.values())


@dataclass
class Suite:
    name: str
    package: str
    kind: str
    root: Path
    """The file that the compiler begins with."""

    def may_have(self, text: str, recorded: Iterable[tuple[str, str]]) -> bool:
        """Whether a test of it may have this in its suite or name. Only building it would tell for sure."""
        if self.name in ALSO_ON_RED_STUFF and text in f"{self.name}_on_red_stuff ":
            return True
        text = text.replace("_on_red_stuff ", " ")
        if text in f"{self.name} " or any(suite == self.name and text in f"{suite} {name}" for suite, name in recorded):
            return True
        suite, _, name = text.rpartition(" ")
        is_a_folder = self.root.name in ("main.rs", "lib.rs")
        source = "".join(it.read_text() for it in (self.root.parent.rglob("*.rs") if is_a_folder else [self.root]))
        *modules, last = map(re.escape, name.split("::"))
        # A macro may make a module of a function, or the reverse.
        wanted = [rf"\b(mod|fn) \w*{it}\b" for it in modules] + [rf"\b(mod|fn) \w*{last}"]
        return self.name.endswith(suite) and all(re.search(it, source) for it in wanted)


def suite_name(manifest: str, target: str, kind: str) -> str:
    folder = Path(manifest).parent.name
    return f"{folder}/{target}" if kind == "test" else folder


def all_suites() -> list[Suite]:
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"]))
    return [
        Suite(suite_name(package["manifest_path"], it["name"], it["kind"][0]), package["name"], it["kind"][0], Path(it["src_path"]))
        for package in metadata["packages"]
        for it in package["targets"]
        if it["test"]
    ]


def selections(suites: list[Suite] | None) -> list[list[str]]:
    """Cargo's arguments for these suites, or for all.

    Only `--workspace` gives the dependencies the features of a whole build, and so shares its files. But it can't
    choose among unit tests.
    """
    if suites is None:
        return [["--workspace"]]
    chosen = [[f"--package={it.package}", "--lib" if it.kind == "lib" else "--bins"] for it in suites if it.kind != "test"]
    if len(chosen) > 2:
        chosen = [["--workspace", "--lib", "--bins"]]
    if tests := sorted({f"--test={it.name.split('/')[1]}" for it in suites if it.kind == "test"}):
        chosen.append(["--workspace", *tests])
    return chosen


class Build:
    """Runs in the background."""

    def __init__(self, suites: list[Suite] | None, cores: int) -> None:
        cargo = f"cargo test --locked --no-run --jobs={cores} --message-format=json-render-diagnostics"
        commands = [" ".join([cargo, *it]) for it in selections(suites)]
        with tempfile.NamedTemporaryFile("w") as messages:
            self.process = subprocess.Popen(["sh", "-c", " && ".join([*commands, "true"])], stdout=messages)
            self.messages = open(messages.name, "rb")  # noqa: SIM115
        self.unread = b""
        self.artifacts = Artifacts()

    def new_jobs(self) -> list[Job]:
        """The tests that have become able to run since the last call."""
        *lines, self.unread = (self.unread + self.messages.read()).split(b"\n")
        return [job for line in lines for suite in self.artifacts.add(json.loads(line)) for job in tests_of(suite)]


class Artifacts:
    """Cargo may finish a suite before the program that it runs, which is then missing, or an old one."""

    def __init__(self) -> None:
        self.waiting: list[Message] = []
        self.programs: set[Path] = set()

    def add(self, message: Message) -> list[Message]:
        """Takes a message of Cargo's, and gives the suites that can run now."""
        if message.get("executable") and message["profile"]["test"]:
            self.waiting.append(message)
        elif message.get("executable"):
            self.programs.add(Path(message["target"]["src_path"]))
        is_over = message["reason"] == "build-finished" and message["success"]
        ready = [it for it in self.waiting if is_over or self.has_program(Path(it["manifest_path"]).parent)]
        self.waiting = [it for it in self.waiting if it not in ready]
        return ready

    def has_program(self, package: Path) -> bool:
        main = package / "src/main.rs"
        return main in self.programs or not main.exists()


def tests_of(artifact: Message) -> list[Job]:
    program, target, manifest = artifact["executable"], artifact["target"], artifact["manifest_path"]
    suite, folder = suite_name(manifest, target["name"], target["kind"][0]), str(Path(manifest).parent)
    listed = subprocess.check_output([program, "--list", "--format=terse"], cwd=folder, text=True)
    jobs = [
        # Uncaptured, so that a test that is ended at its deadline has its output in the log.
        Job(suite, name, [program, "--exact", name, "--nocapture"], folder, {"CARGO_MANIFEST_DIR": folder})
        for name in re.findall(r"^(.+): test$", listed, re.MULTILINE)
    ]
    return jobs + on_red_stuff(suite, jobs)


def on_red_stuff(suite: str, jobs: list[Job]) -> list[Job]:
    again = []
    for start in ALSO_ON_RED_STUFF.get(suite, []):
        if not (found := [it for it in jobs if it.name.startswith(start)]):
            sys.exit(f"ALSO_ON_RED_STUFF in {__file__} has {start}, which no test of {suite} has.\n0 passed, 1 failed")
        again += found
    code = {"SHARDTIDE_TEST_CODE": "redstuff"}
    return [replace(it, suite=f"{suite}_on_red_stuff", env=it.env | code) for it in again]
