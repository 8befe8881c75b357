#!/usr/bin/env python3
"""`shardtide --config trial.toml put --config archive.toml FILE`, as from an alias that names the usual file. CONTROL=1 leaves the first flag out."""
import os, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, verdict
from s3_rig import Cluster, isolate

isolate()
trial, archive = clusters = [Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1") for _ in "ab"]
for it in clusters:
    open(it.work + "/editor.toml", "w").write(f'endpoint = "{it.gateways[0]}"\ntoken = "{it.token}"\n')
open(master := trial.work + "/master.mov", "wb").write(b"the master")
first = [] if CONTROL else ["--config", trial.work + "/editor.toml"]
env = {name: it for name, it in os.environ.items() if not name.startswith("SHARDTIDE_")}
put = subprocess.run([PROGRAM, *first, "put", "--config", archive.work + "/editor.toml", master], env=env, capture_output=True, text=True, timeout=60)
has = [it.run("stat", put.stdout.strip()).returncode == 0 for it in clusters]
print(f"put exits with {put.returncode}, and says {put.stderr!r}; the trial and the archive have it: {has}")
verdict(["put has exited with 0, and the cluster of its own --config hasn't the file"] if put.returncode == 0 and not has[1] else [])
