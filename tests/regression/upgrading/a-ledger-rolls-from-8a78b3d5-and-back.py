#!/usr/bin/env python3
"""Under load, the ledger's machines go one at a time from 8a78b3d5 and its Patroni to this release, and back. After each, the primary loses power.
No confirmed upload may be lost. It needs that release's program in $OLD_SHARDTIDE, and the repository's history."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import machines
import packaged_rig
from base import PROGRAM, say
from counting_load import Load
from machines import main, until
from packaged_rig import LEDGERS, Fleet

OLD, SOURCE = os.environ["OLD_SHARDTIDE"], Path(__file__).resolve().parents[3]


class Mixed(Fleet):
    upgraded = frozenset()

    def up(self, *hosts):
        for host in hosts:
            program, patroni = (PROGRAM, "/usr/lib/shardtide") if host in self.upgraded else (OLD, self.dir / "old")
            self.site.env[host] = {"XDG_STATE_HOME": f"{self.dir}/state"}
            self.site.spawn(host, host, "unshare", "-p", "-i", "--kill-child", "--mount-proc", "bash", "-c",
                            f'mount -t tmpfs shm /dev/shm; mount --bind {patroni} /usr/lib/shardtide; "$@"; exit', "init",
                            program, "fleet", "up", self.dir / "machines" / self.ip(host), self.data(host))


def case(site):
    old = shutil.copytree("/usr/lib/shardtide", Path(site.dir, "old"))
    for name, place in ("shardtide_ha.py", "python/shardtide_ha.py"), ("launcher", "bin/patroni"):
        (old / place).write_bytes(subprocess.check_output(["git", "-C", SOURCE, "show", f"8a78b3d5:deploy/patroni/{name}"]))
    fleet = Mixed(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load = Load(site, pause=0.2)
    for host in LEDGERS + LEDGERS[:2]:
        fleet.down(host)
        fleet.upgraded ^= {host}
        fleet.up(host)
        primary, began = fleet.settled(120)[0], time.time()
        fleet.cut(primary)
        until("a failover", lambda: fleet.write("/reels/meanwhile", os.urandom(9)) == 200, 90)
        say(f"with {sorted(fleet.upgraded)} upgraded, uploads went on {time.time() - began:.0f} s after {primary} was lost")
        fleet.up(primary)
        fleet.settled(120)
    load.stop()
    say(len(load.blobs), "blobs", load.wrong)
    return load.wrong or any(load.download(0, "g1", it)[0] != 200 for it in load.blobs)


machines.PROGRAM = packaged_rig.PROGRAM = OLD  # For the commands.
main(case)
