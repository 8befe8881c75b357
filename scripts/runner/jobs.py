"""A job is one test or check, in a process of its own. This builds, lists and starts them."""

import ctypes
import json
import os
import re
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

LOGS = Path("target/test-logs")
PR_SET_CHILD_SUBREAPER = 36


@dataclass(eq=False)
class Job:
    suite: str
    """`PACKAGE` for unit tests, `PACKAGE/TARGET` for the others, or `check`."""
    name: str
    command: list[str]
    folder: str = "."
    env: dict[str, str] = field(default_factory=dict)

    def __str__(self) -> str:
        return f"{self.suite} {self.name}"

    @property
    def log(self) -> Path:
        return LOGS / self.suite / f"{self.name.replace('::', '.')}.log"


@dataclass
class Result:
    job: Job
    code: int
    began: float
    seconds: float
    cpu_seconds: float

    def output(self) -> str:
        return self.job.log.read_text(errors="replace")

    def verdict(self) -> str:
        """A test has passed only if it says so: a name that matches nothing exits with 0 too."""
        if self.code != 0:
            return "FAILED"
        if self.job.suite == "check" or "test result: ok. 1 passed;" in self.output():
            return "passed"
        return "skipped" if "0 failed; 1 ignored;" in self.output() else "FAILED"

    def cause(self) -> str:
        """The first lines of each of the first panics, or else the end of the output."""
        panics = re.findall(r"^.*panicked at .*(?:\n(?!note: run with|stack backtrace).+){0,6}", self.output(), re.MULTILINE)
        lines = "\n".join(panics[:3]).splitlines() or self.output().splitlines()[-40:]
        return "\n".join(f"    {line[:400]}" for line in [*lines, f"(exit code {self.code}, log in {self.job.log})"])


def build_tests() -> list[Job]:
    """Every test that `cargo test --workspace` runs, but those in documentation."""
    command = "cargo test --locked --workspace --no-run --message-format=json-render-diagnostics"
    built = subprocess.run(command.split(), stdout=subprocess.PIPE, text=True, check=False)
    if built.returncode != 0:
        sys.exit("The build failed.\n0 passed, 1 failed")
    jobs = []
    for artifact in map(json.loads, built.stdout.splitlines()):
        if not (artifact.get("executable") and artifact["profile"]["test"]):
            continue
        program, target, folder = artifact["executable"], artifact["target"], Path(artifact["manifest_path"]).parent
        suite = f"{folder.name}/{target['name']}" if target["kind"] == ["test"] else folder.name
        listed = subprocess.check_output([program, "--list", "--format=terse"], cwd=folder, text=True)
        for name in re.findall(r"^(.+): test$", listed, re.MULTILINE):
            env = {"CARGO_MANIFEST_DIR": str(folder)}
            jobs.append(Job(suite, name, [program, "--exact", name], str(folder), env))
    return jobs


def start(job: Job, prefix: list[str]) -> int:
    """Gives the id of a child that ends with the job.

    The child adopts the job's orphans, such as a detached cluster, so that their processor time counts as its own.
    """
    job.log.parent.mkdir(parents=True, exist_ok=True)
    if pid := os.fork():
        return pid
    code = 127
    try:
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        with job.log.open("w") as log:
            child = subprocess.Popen(
                prefix + job.command,
                cwd=job.folder,
                env=os.environ | job.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        while (ended := os.wait())[0] != child.pid:
            pass
        code = os.waitstatus_to_exitcode(ended[1])
    except OSError as error:
        job.log.write_text(f"It could not be started: {error}\n")
    finally:
        os._exit(code if code >= 0 else 128 - code)


def wait(running: dict[int, tuple[Job, float]]) -> Result | None:
    """Takes a job that has ended out of `running`, which has each with its start, by its process."""
    pid, status, usage = os.wait4(-1, os.WNOHANG)
    if pid not in running:
        return None
    job, began = running.pop(pid)
    cpu_seconds = usage.ru_utime + usage.ru_stime
    return Result(job, os.waitstatus_to_exitcode(status), began, time.monotonic() - began, cpu_seconds)
