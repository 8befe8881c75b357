#!/usr/bin/env python3
"""One rack of ten has smaller disks, and is over 80% full. Two others are away for 6 s. From then on every upload gets 503,
"the fleet is full", also when all are back. CONTROL=1 takes only one rack away, so no detour opens."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from racks_rig import Racks

isolate()
F = Racks("--stripe-size", "3MB")
F.racks = [[f"r{r}n{i}" for i in range(2)] for r in range(10)]
for r, names in enumerate(F.racks):
    for name in names:
        F.add(name, domain=f"rack{r}", capacity="20MB" if r == 9 else "32MB")
F.found()
while (fullest := max(node["fill"] for node in F.nodes().values())) < 0.81:
    F.preload(3 if fullest < 0.6 else 1, 9_000_000 if fullest < 0.7 else 3_000_000)
    time.sleep(0.3 if fullest < 0.6 else 1.5)
time.sleep(4)


def look(when):
    status, (code, body) = F.status(), F.put(10_000)
    fills = sorted(node["fill"] for node in status["nodes"])
    say(f"{when}: fill {status['fill']:.0%} (18 nodes have at most {fills[17]:.0%}, and two have {fills[18]:.0%}),",
        f"margin {status['margin_shards']}, epoch {status['epoch']}; an upload gets {code}", body[:200].decode() if code != 201 else "")
    return code


look("before") == 201 or give_up("the fleet refuses uploads already")
away = F.racks[0] + ([] if CONTROL else F.racks[1])
F.stop(*away)
F.put(10_000)
time.sleep(4)
during = look("in the outage")
F.go(*away)
F.until(lambda status: status["margin_shards"] == 100, 60, "the racks did not heal")
for _ in range(8):
    time.sleep(5)
    if (after := look("all are back")) == 201:
        break
if after != 201:
    say("readyz:", F.http("GET", "/readyz")[0], F.status()["warnings"])
verdict([f"an upload got {during} in the outage"] * (during != 201) + [f"40 s after all nodes were back and healed, uploads still get {after}"] * (after != 201))
