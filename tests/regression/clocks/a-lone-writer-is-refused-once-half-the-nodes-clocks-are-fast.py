#!/usr/bin/env python3
"""steps-of-two-nodes-clocks-add-up-to-a-pause.py, with overwrites of one size. After the fifth step some of them get 503."""

import itertools
import runpy
from pathlib import Path

runpy.run_path(Path(__file__).with_name("steps-of-two-nodes-clocks-add-up-to-a-pause.py"), {"sizes": itertools.repeat(100)})
