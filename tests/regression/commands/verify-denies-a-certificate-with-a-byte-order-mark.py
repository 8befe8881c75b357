#!/usr/bin/env python3
"""`verify` says that a sound certificate's file holds none, if it is saved with a byte order mark, as Windows's tools do.

It would be right to check it, or to name the encoding. CONTROL=1 saves it as plain UTF-8, with the same CRLF.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, give_up, say, start, verdict

cluster, wrong = start()[0], []
film, receipt = Path(cluster.work, "take.mov"), Path(cluster.work, "receipt.json")
film.write_bytes(b"master")
answer = cluster.run("put", str(film), "--json").stdout or give_up("put failed")
for encoding in ["utf-8"] if CONTROL else ["utf-8-sig", "utf-16"]:
    receipt.write_text(answer, encoding, newline="\r\n")
    done = cluster.run("verify", str(receipt))
    words = (done.stdout + done.stderr).replace(cluster.work, "").strip()
    say(encoding, f"(exit {done.returncode})", words)
    if done.returncode and not re.search(r"(?i)utf-?(8|16)|\bbom\b|byte.order|encod", words):
        wrong.append(f"{encoding}: {words}")
verdict(wrong)
