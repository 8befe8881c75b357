"""Signals that can't reach a stranger. On a busy machine a dead process's pid is another's within seconds."""

import contextlib
import os
import select
import signal
from pathlib import Path


def mentions(pid, path):
    """Whether its command line names the path, or it works there: PostgreSQL rewrites its command lines."""
    try:
        arguments = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
        return str(path) in arguments or Path(os.readlink(f"/proc/{pid}/cwd")).is_relative_to(path)
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return False


@contextlib.contextmanager
def signalled(number, processes):
    """Signals each (pid, path) that mentions its path, and gives a test for whether all of those have ended.

    The pidfd is opened before the look, so the signal goes to the process that was looked at or to none.
    """
    with contextlib.ExitStack() as stack:
        handles = []
        for pid, path in processes:
            with contextlib.suppress(ProcessLookupError):
                if mentions(pid, path):
                    handle = os.pidfd_open(pid)
                    stack.callback(os.close, handle)
                    if mentions(pid, path):
                        signal.pidfd_send_signal(handle, number)
                        handles.append(handle)
        # A pidfd is readable once the last thread has ended, and only then are the files and ports free.
        yield lambda: len(select.select(handles, [], [], 0)[0]) == len(handles)
