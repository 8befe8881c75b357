"""What every script needs: the program, namespaces of its own, and the exit codes."""

import atexit
import os
import signal
import subprocess
import sys
import time

PROGRAM = os.environ.get("SHARDTIDE", "") and os.path.abspath(os.environ["SHARDTIDE"])
OLD = os.environ.get("OLD_SHARDTIDE", "")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()


class SetUp(Exception):
    """The case couldn't be set up."""


def say(*words):
    print(f"[{time.time() - T0:6.1f} s]", *words, flush=True)


def give_up(why):
    say("couldn't set the case up:", why)
    sys.exit(2)


def verdict(wrong):
    for line in wrong:
        say("WRONG:", line)
    say("the bug shows" if wrong else "the system behaved rightly")
    sys.exit(1 if wrong else 0)


def is_isolated():
    return os.environ.get("IN_OWN_NAMESPACE") == "1"


def isolate():
    """Runs the script again, with a network and mounts of its own. An exception then means exit 2, not 1."""
    if not os.access(PROGRAM, os.X_OK):
        give_up("set SHARDTIDE to the program")
    if not is_isolated():
        os.environ |= {"IN_OWN_NAMESPACE": "1", "SHARDTIDE": PROGRAM}
        os.execvp("unshare", ["unshare", "-n", "-m", *(["-r"] if os.geteuid() else []), sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)

    def failed(*error):
        sys.__excepthook__(*error)
        atexit._run_exitfuncs()
        os._exit(2)

    sys.excepthook = failed


def with_code(flags):
    """A script that names no code has found its bug under Red Stuff."""
    return [*flags, *([] if "--code" in flags else ["--code", "redstuff"])]
