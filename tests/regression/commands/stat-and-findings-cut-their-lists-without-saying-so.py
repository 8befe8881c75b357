#!/usr/bin/env python3
"""A blob has 120 names. One node is down. `stat`, and the findings of an `fsck` of the prefix that has its last name, must
each show that name, or a sign that their list is cut short.

CONTROL=1 gives the blob two names."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, b3

isolate()
import re
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s"])
data, keys = os.urandom(100_000), [f"2025/leader-{i:03}" for i in range(1 if CONTROL else 119)] + ["2026/leader"]
cluster.s3(0, "PUT", "/reels").ok and cluster.s3(0, "PUT", f"/reels/{keys[0]}", data).ok or give_up("the object")
for key in keys[1:]:
    cluster.s3(0, "PUT", f"/reels/{key}", headers={"x-amz-copy-source": f"reels/{keys[0]}"}).ok or give_up("a copy")
cluster.kill("n0")
cluster.cli("fsck", "s3://reels/2026/").returncode == 1 or give_up("fsck found nothing")
wrong = []
for words in ["stat", b3(data)], ["fsck", "--findings", "1"]:
    text = cluster.cli(*words).stdout
    is_told = "reels/2026/leader" in text or re.search(r"\bmore\b|\.\.\.|\bothers?\b|\bfirst\b", text)
    say(words[0], "shows", text.count("s3://"), "of", len(keys), "names, and ends:", repr(text[-130:]))
    wrong += [words] * (not is_told)
sys.exit(1 if wrong else 0)
