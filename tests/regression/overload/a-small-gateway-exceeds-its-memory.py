#!/usr/bin/env python3
"""The mixed load of the script beside this one, on the default code, with --memory 256MB. The gateway still saves one full stripe, reads one
and decodes one at a time, which is more than that.

CONTROL=1 has 512MB, and that script's control.
"""

import os
import sys
from pathlib import Path

script = str(Path(__file__).resolve().with_name("under-a-mixed-load-a-gateway-exceeds-its-memory.py"))
megabytes = "512" if os.environ.get("CONTROL") == "1" else "256"
os.execve(sys.executable, [sys.executable, script], os.environ | {"MEGABYTES": megabytes, "TOLERATE": "100"})
