#!/usr/bin/env python3
"""One minio-py client saves a file, and a second later copies it, deletes the copy and copies it again. Nothing is held up, and nobody else writes. Its clock is 3 s slow.
 CONTROL=1 has all clocks right. Needs faketime and minio."""
import os, subprocess, sys
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, clock, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
cluster.client().must("PUT", "/reels")
who = None if CONTROL else "client"
JOB = """import io, minio, minio.commonconfig, sys, time
s3, quick = minio.Minio(sys.argv[1], *sys.argv[2:], secure=False, region="us-east-1"), 0
s3.put_object("reels", "master", io.BytesIO(b"film"), 4)
time.sleep(1.02 - time.time() % 1)
for nth in range(20):
    began = time.time()
    try:
        s3.copy_object("reels", "work", minio.commonconfig.CopySource("reels", "master"))
        s3.remove_object("reels", "work")
    except Exception as error:
        sys.exit(f"round {nth} has failed after {time.time() - began:.1f} s: {str(error)[-120:]}")
    quick += time.time() - began < 0.4
print(quick)"""
job = subprocess.run([sys.executable, "-c", JOB, urlsplit(cluster.s3[0]).netloc, *cluster.key], capture_output=True, text=True,
                     env={**os.environ, **(clock("-3") | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"} if who == "client" else {})})
job.returncode and "503" not in job.stderr and give_up(job.stderr)
job.returncode or int(job.stdout) > 5 or give_up("the machine is too slow")
verdict([job.stderr.strip()] if job.returncode else [])
