#!/usr/bin/env python3
"""`token create --expires 30M` makes a token that lasts for thirty months, and says nothing of it.

It would be right to refuse the letter, or to print when the token ends. CONTROL=1 writes `30m`.
"""

import datetime
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, give_up, say, start, verdict

cluster = start()[0]
made = cluster.run("token", "create", "guest", "--role", "write", "--expires", "30m" if CONTROL else "30M")
if made.returncode:
    verdict([]) if made.returncode == 2 and not CONTROL else give_up(made.stderr)
listed = cluster.run("token", "list").stdout
end = datetime.date.fromisoformat((re.search(r"guest.*?(\d{4}-\d\d-\d\d)", listed) or give_up(listed))[1])
say("it ends on", end, "; the command said", repr(made.stderr))
is_told = str(end.year) in made.stderr or "month" in made.stderr
verdict([f"it lasts until {end}, unannounced"] * ((end - datetime.date.today()).days > 1 and not is_told))
