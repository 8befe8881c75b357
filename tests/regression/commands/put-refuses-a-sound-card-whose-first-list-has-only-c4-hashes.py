#!/usr/bin/env python3
"""A card's first list has only C4 hashes, which `put` can't check. Its second has the MD5 of every file. `put --mhl` is given the second, and
must save the card, as 0.3.0 does. CONTROL=1 gives the first list MD5s too."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, site, value, verdict

# isort: split
from delivery_rig import c4, deliver, generation, lay_out

cluster, _ = site()
files = {"clip.mov": b"a sound clip"}
card = lay_out(Path(cluster.work, "card"), files)
first = Path(generation(card, files))
if not CONTROL:
    first.write_text(re.sub(r"<md5 (.*?)>.*?</md5>", rf"<c4 \1>{c4(Path(card, 'clip.mov'))}</c4>", first.read_text()))
done = deliver(cluster, generation(card, files), card)
verdict(["the sound card was refused"] * (done.returncode != 0 or value(cluster, "day/clip.mov") != files["clip.mov"]))
