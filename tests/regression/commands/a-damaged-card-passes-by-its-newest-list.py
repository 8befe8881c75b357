#!/usr/bin/env python3
"""A card was sealed, and a report was added to its ASC history later. By the newest list, `put --mhl` saves a damaged clip, misses a lost one, and exits with 0.
CONTROL=1 has the newest list repeat the clips."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import deliver, generation, lay_out, stored, write
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
clips, report = {"A001.mov": b"first take", "A002.mov": b"second take"}, {"report.txt": b"two takes"}
card = lay_out(cluster.work + "/card", clips | report)
generation(card, clips)
# As `ascmhl create -sf` writes it: only the file that is new.
newest = generation(card, report | (clips if CONTROL else {}))
write(card + "/A001.mov", b"firsX take")
os.remove(card + "/A002.mov")

done = deliver(cluster, newest, card)
verdict(["the damaged clip is saved"] * (b"firsX take" in stored(cluster)) + ["a clip is missing, and put exits with 0"] * (done.returncode == 0))
