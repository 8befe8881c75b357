#!/usr/bin/env python3
"""Writes .config/test-times.tsv from the target/test-times.tsv of whole runs.

Each test gets its least time, which is the nearest to an idle machine's, and its middle processor time.
"""

import argparse
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from statistics import median_low

RECORD = Path(__file__).resolve().parents[2] / ".config/test-times.tsv"


@dataclass
class Cost:
    seconds: float
    cpu_seconds: float


def read(path: Path = RECORD) -> dict[tuple[str, str], Cost]:
    """By suite and name."""
    rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
    return {(suite, name): Cost(float(wall), float(cpu)) for suite, name, wall, cpu in rows}


def write(costs: Mapping[tuple[str, str], Cost], path: Path) -> None:
    rows = sorted(f"{suite}\t{name}\t{it.seconds:.1f}\t{it.cpu_seconds:.1f}\n" for (suite, name), it in costs.items())
    path.write_text("suite\ttest\tseconds\tcpu_seconds\n" + "".join(rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", type=Path)
    runs = defaultdict(list)
    for path in parser.parse_args().runs:
        for test, cost in read(path).items():
            runs[test].append(cost)
    merged = {
        test: Cost(min(it.seconds for it in costs), median_low(it.cpu_seconds for it in costs))
        for test, costs in runs.items()
    }
    write(merged, RECORD)


if __name__ == "__main__":
    main()
