#!/usr/bin/env python3
"""A gateway can't reach the coordinator for 3 s, in which `upgrade --finish` succeeds. Uploads that begin after that are stored in plain, and confirmed.
CONTROL=1 leaves out the cut."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from keys_rig import title, upgraded
from rebuild_rig import main, nft


def cut_from_coordinator(fleet, name):
    """Drops every packet of that process's connections to the coordinator, and lets nobody open a new one. Gives a function that ends the cut."""
    listed = subprocess.run(["ss", "-Htnp", "dport = :7410"], capture_output=True, text=True, check=True).stdout
    ports = ",".join(line.split()[3].split(":")[-1] for line in listed.splitlines() if f"pid={fleet.procs[name].pid}," in line)
    nft(f"""table inet cut {{ chain out {{ type filter hook input priority 0;
        tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; tcp dport 7410 tcp flags syn drop; }}; }}""")
    return lambda: nft("delete table inet cut")


def case(folder):
    fleet = upgraded(folder, before=lambda it: it.s3("PUT", "/reels"), finish=False, gateways=2)
    fleet.s3("PUT", "/reels/earlier", b"x" * 100_000, gateway=1)
    fleet.status()
    heal = (lambda: None) if CONTROL else cut_from_coordinator(fleet, "gateway-1")
    say(fleet.finish().splitlines()[0])
    time.sleep(1)
    (by_id, first), (by_name, second) = title("blob", 3_000_000), title("object", 3_000_000)
    with ThreadPoolExecutor() as pool:
        sent = [pool.submit(fleet.http, "PUT", "/v1/blobs", first, gateway=1), pool.submit(fleet.s3, "PUT", "/reels/later", second, gateway=1)]
        time.sleep(2)
        heal()
        answers = [it.result()[0] for it in sent]
    say("two uploads that began after the finish got", answers)
    if not any(it in (200, 201) for it in answers) and CONTROL:
        raise SetUp("no upload was saved")
    showing = [fleet.showing(word) for word, status in zip((by_id, by_name), answers) if status in (200, 201)]
    say("disks that show their content:", showing, "and S3 says", fleet.encryption_of("/reels/later"))
    return any(showing)


main(case)
