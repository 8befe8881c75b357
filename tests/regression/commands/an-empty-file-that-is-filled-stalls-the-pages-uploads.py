#!/usr/bin/env python3
"""A folder is dropped on the editors' page while four of its files are still empty. They are filled before their turn.
The page tries them for ever, says that no gateway answers, and never gets to a file that is added afterwards.

With CONTROL=1 each has a byte at first.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster = Cluster()
cluster.client().must("PUT", "/reels")
page, folder, gateway = EditorsPage(cluster), Path(cluster.work, "stems"), cluster.named("gateway")[0]
folder.mkdir()
stems = [Path(cluster.file(f"stems/{nth}.wav", b"R" if CONTROL else b"")) for nth in range(4)]
for stem in stems:
    os.utime(stem, (1_700_000_000, 1_700_000_000))
until(lambda: page.js("document.getElementById('shown').innerText") == "No files here.", 30) or give_up("the bucket is not listed")

cluster.signal(gateway, signal.SIGSTOP)
for step in "dragEnter", "dragOver", "drop":
    page.call("Input.dispatchDragEvent", type=step, x=200, y=200, data={"items": [], "files": [str(folder)], "dragOperationsMask": 1})
until(lambda: "of 4 files" in page.uploads(), 20) or give_up("the folder is not added")
for stem in stems:
    stem.write_bytes(b"RIFF and the sound")
cluster.signal(gateway, signal.SIGCONT)

page.add(cluster.file("master.mov", b"the master"))
has_ended = until(lambda: "Close" in page.uploads(), 40)
say("the page shows", repr(page.uploads()))
cluster.await_ready()
verdict([] if has_ended else [f"the uploads don't end, and the master gets {cluster.client()('HEAD', '/reels/master.mov')}"])
