#!/usr/bin/env python3
"""The list lies beside the delivery, as the ASC's packing list does. `put --mhl` finds none of its files, checks nothing, and saves a damaged clip over the sound one.
CONTROL=1 puts the list inside the delivery."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import deliver, generation, lay_out, stored, write
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
clips = {"A001.mov": b"first take", "A002.mov": b"second take"}
card = lay_out(cluster.work + "/card", clips)
cluster.must("put", "-r", card, "--to", "s3://reels/day/")
text = Path(generation(cluster.work + "/elsewhere", clips)).read_text().replace("in-place", "flatten")
hashes = write(f"{card if CONTROL else cluster.work + '/mail'}/packinglist_card.mhl", text)
write(card + "/A001.mov", b"firsX take")

deliver(cluster, hashes, card)
verdict(["the damaged clip is saved, over the sound one"] * (b"firsX take" in stored(cluster)))
