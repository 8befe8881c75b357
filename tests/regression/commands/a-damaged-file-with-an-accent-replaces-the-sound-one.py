#!/usr/bin/env python3
"""A list from a Mac spells an accent as two characters, and the disk as one. `put --mhl` calls the sound file missing, and saves a damaged one over it.
CONTROL=1 spells both alike."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import deliver, first_version, lay_out, stored, write
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
name = "K\u00f6ln.mov"
card = lay_out(cluster.work + "/card", {name: b"the cathedral"})
hashes = write(card + "/card.mhl", first_version({name if CONTROL else "Ko\u0308ln.mov": b"the cathedral"}))

wrong = ["a sound delivery fails"] * (deliver(cluster, hashes, card).returncode != 0)
write(f"{card}/{name}", b"the cathXdral")
deliver(cluster, hashes, card)
verdict(wrong + ["the damaged file is saved, over the sound one"] * (b"the cathXdral" in stored(cluster)))
