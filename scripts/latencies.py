"""Reads latencies from the history that `shardtide bench --history` writes."""

import json
import math
import sys
from pathlib import Path
from typing import NamedTuple


class Timing(NamedTuple):
    kind: str
    due: float
    ms: float
    retries: int


def timings(history: Path) -> list[Timing]:
    """Of uploads, whole reads and ranges. As in `bench`, what is slow or refused on purpose is left out."""
    found = []
    for op in map(json.loads, history.read_text().splitlines()):
        if op["event"] != "operation" or op["effort"] != "retried":
            continue
        match op["request"], op["attempts"][-1]["answer"]["outcome"]:
            case {"upload": {"manner": "plain" | "chunked" | "named"}}, _:
                kind = "upload"
            case {"read": {"span": span}}, outcome if outcome != "not_found":
                kind = "range" if span else "read"
            case _:
                continue
        found.append(Timing(kind, op["due"], 1e3 * (op["attempts"][-1]["ended"] - op["due"]), len(op["attempts"]) - 1))
    if not any(it.kind == "upload" for it in found):
        sys.exit(f"{history} has no upload")
    return found


def percentile(ms: list[float], percent: int) -> float:
    return sorted(ms)[math.ceil(len(ms) * percent / 100) - 1] if ms else math.nan
