#!/usr/bin/env python3
"""`SHARDTIDE_TOKEN=$(cat token.txt)` keeps the CR of a file that was saved on Windows. The commands then blame the gateway.

They exit with 75, "try again later", which `put` does after 30 s of retries. It would be right to work, or to name the token.
CONTROL=1 leaves the CR out.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, PROGRAM, say, start, verdict

cluster, wrong = start()[0], []
Path(cluster.work, "take.mov").write_bytes(b"master")
env = dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token + "\r" * (not CONTROL))
for command in ["status"], ["put", "take.mov"]:
    done = subprocess.run(["timeout", "45", PROGRAM, *command], env=env, cwd=cluster.work, capture_output=True, text=True, check=False)
    say(*command, f"(exit {done.returncode})", done.stderr.strip()[-300:])
    if done.returncode in (75, 124) or done.returncode and "token" not in done.stderr.lower():
        wrong.append(f"{command[0]} " + ("is still retrying after 45 s" if done.returncode == 124 else f"exits with {done.returncode}"))
verdict(wrong)
