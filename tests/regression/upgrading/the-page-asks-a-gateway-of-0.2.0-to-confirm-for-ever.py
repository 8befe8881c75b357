#!/usr/bin/env python3
"""An editor opens the page of an upgraded gateway, which is then rolled back. A file that is already there is added.
The page asks the gateway to confirm it, without a pause, an end or a word to the editor.

$OLD_SHARDTIDE is a807bacb. With CONTROL=1 the gateway is only restarted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from token_rig import CONTROL, OLD, PROGRAM, ByHand, give_up, say, verdict

cluster = ByHand(OLD)
file = cluster.file("master.mov", b"master")
cluster.client().must("PUT", "/reels")
cluster.restart(PROGRAM)
page = EditorsPage(cluster)
cluster.restart(PROGRAM if CONTROL else OLD)
page.add(file)
until(lambda: "1 of 1 file saved" in page.uploads(), 60) or give_up("the page doesn't save")
page.js("performance.setResourceTimingBufferSize(1e6)")
page.add(file)
has_ended = until(lambda: "2 of 2 files saved" in page.uploads(), 20)
asked = page.js("performance.getEntriesByType('resource').filter((it) => it.name.endsWith('/confirm')).length")
say(f"the page has asked {asked} times, and shows {page.uploads()!r}")
verdict([] if has_ended else ["the page never finishes a file that is already there"])
