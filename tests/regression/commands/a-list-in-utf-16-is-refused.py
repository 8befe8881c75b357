#!/usr/bin/env python3
"""`put --mhl` refuses a sound list in UTF-16, which every reader of XML must take. CONTROL=1 saves it in UTF-8."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import deliver, first_version, lay_out, write
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
clips, encoding = {"A001.mov": b"first take"}, "UTF-8" if CONTROL else "UTF-16"
card = lay_out(cluster.work + "/card", clips)
done = deliver(cluster, write(card + "/card.mhl", first_version(clips, encoding).encode(encoding)), card)
verdict(["a sound delivery is refused"] * (done.returncode != 0))
