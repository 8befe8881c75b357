#!/usr/bin/env python3
"""An operator misspells a key in gateway.toml, packs, and sets the gateways' machines up one at a time, going on only if that succeeds.
`fleet pack` takes the file, and `shardtide-setup` says "Shardtide is running" and exits with 0 on each, though the gateway ends at every start.
So the fleet is left with no gateway. `systemctl` is a stub here that restarts the machine's `fleet up`, and /etc/shardtide and /srv are the
script's own. CONTROL=1 spells the key rightly."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, sh
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, {"db1": "ledger coordinator", "g1": "gateway", "g2": "gateway", "s1": "nodes=10"}).found()
    for folder in "/etc", "/srv":
        sh("mount", "-t", "tmpfs", "private", folder)
    Path("/etc/passwd").write_text("root:x:0:0::/:/bin/sh\nshardtide:x:999:999::/:/bin/false\n")
    Path("/etc/group").write_text("root:x:0:\nshardtide:x:999:\n")
    stub, wish, pid = fleet.dir / "stubs/systemctl", fleet.dir / "restart", fleet.dir / "pid"
    stub.parent.mkdir()
    stub.write_text(f"#!/bin/sh\ncase $1 in\nrestart) touch {wish}; while [ -e {wish} ]; do sleep 0.1; done;;\nis-active) kill -0 $(cat {pid});;\nesac\n")
    stub.chmod(0o755)

    def set_up(host):
        setup = subprocess.Popen([Path(os.environ["SHARDTIDE_SOURCE"], "deploy/shardtide-setup"), fleet.dir / "machines" / fleet.ip(host)],
                                 env=os.environ | {"PATH": f"{stub.parent}:{os.environ['PATH']}"})
        while setup.poll() is None:
            if wish.exists():
                fleet.down(host)
                fleet.up(host)
                pid.write_text(str(within(3, lambda: fleet.pid(host, "fleet", "up"))))
                wish.unlink()
            time.sleep(0.1)
        say(f"shardtide-setup on {host} exits with {setup.returncode}")
        return setup.returncode == 0

    settings = fleet.dir / "fleet/gateway.toml"
    settings.write_text(settings.read_text().replace('memory = "1GB"', 'memory = "2GB"' if CONTROL else 'memroy = "2GB"'))
    packed = site.cli("fleet", "pack", f"{fleet.dir}/fleet", f"{fleet.dir}/machines", check=False)
    say("fleet pack exits with", packed.returncode)
    if packed.returncode == 0:
        all(map(set_up, site.gateways))
    is_served = within(15, lambda: any(site.timed("GET", "/readyz", gateway=it)[0] == 200 for it in site.gateways))
    say("a gateway is ready" if is_served else f"no gateway answers. The log has: {site.log('g2').splitlines()[-2:]}")
    return not is_served


main(case)
