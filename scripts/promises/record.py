"""The record of a run, one JSON object a line, and the blobs that it speaks of."""

import functools
import hashlib
import json
import random
import subprocess
import threading
import time

now = time.monotonic

# In place of an HTTP status.
NOT_SENT = -1
NO_ANSWER = 0


class Record:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()

    def add(self, op, **facts):
        at = now()
        with self.lock:
            self.file.write(json.dumps({"op": op, "t0": at, "t1": at, **facts}) + "\n")


def load(path):
    with open(path) as lines:
        return sorted(map(json.loads, lines), key=lambda event: event["t0"])


def new_blob(rng, size):
    """A blob is written LABEL:SIZE, which is all that it takes to make its bytes again."""
    return f"{rng.getrandbits(48):012x}:{size}" if size else "empty:0"


def size_of(blob):
    return int(blob.split(":")[1])


@functools.lru_cache(maxsize=64)
def bytes_of(blob):
    return random.Random(blob).randbytes(size_of(blob))


@functools.cache
def id_of(blob):
    return b3sum(bytes_of(blob))


def b3sum(data):
    return subprocess.check_output(["b3sum", "--no-names", "--num-threads=1"], input=data).decode().strip()


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]
