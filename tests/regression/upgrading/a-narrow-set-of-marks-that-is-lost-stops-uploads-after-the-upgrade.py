#!/usr/bin/env python3
"""OLD_SHARDTIDE is a807bacb. Its fleet of 45 nodes, with f = 1, is rolled forwards and back, with a change and an upload at each
stage. Then three of the five nodes that store its marks die and are replaced, which stops uploads. An upgrade must get them going.

CONTROL=1 loses three other nodes. LATER=1 loses them after the upgrade."""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import OLD
from repair_rig import *

isolate()
F = Fleet("--code", "grid", "--shards", 45, "--tolerate", 1, "--dead-after", "5s", "--auto-epoch", "never", program=OLD)
for i in range(45):
    F.add(f"n{i}")
F.found()


def restart(program, names):
    F.program = program
    for name in names:
        F.kill(name, signal.SIGTERM)
        F.start(name)
    F.joined(node_names(F))


def soon(test):
    end = time.time() + 45
    while not (passed := test()) and time.time() < end:
        time.sleep(1)
    return passed


def uploads():
    return soon(lambda: F.put(10_000)[0] == 201)


def upgrade():
    restart(PROGRAM, list(F.procs))
    if not soon(lambda: F.cli("upgrade", "--finish")[0] == 0):
        say(F.cli("upgrade", "--finish")[1])


for program in PROGRAM, OLD:
    for names in ["gateway0"], node_names(F), ["coordinator0"]:
        restart(program, names)
        if not (uploads() and F.cli("epoch", "advance", "--wait")[0] == 0 and uploads()):
            verdict([f"an upload or a change failed once {names[0]} ran {program}"])

F.preload(20, 10_000)
marks = {it: sum(total(F, '"StoreMark"', [it]).values()) for it in node_names(F)}
say("calls to store a mark:", sorted(marks.values()))
dead, new = sorted(marks, key=marks.get, reverse=not CONTROL)[:3], ["new0", "new1", "new2"]
if E("LATER"):
    upgrade()
for name in new:
    F.add(name)
F.joined(new)
for name in dead:
    F.kill(name)
time.sleep(7)
F.must("retire", *dead)
advance(F)
if not E("LATER"):
    time.sleep(5)
    say(summary(F))
    upgrade()
finished = F.until(lambda status: not status["changing"], 60)
say(summary(F))
verdict(([] if finished else ["the change doesn't end"]) + ([] if uploads() else ["uploads are refused"]))
