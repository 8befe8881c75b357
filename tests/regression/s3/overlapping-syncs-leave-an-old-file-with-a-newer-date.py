#!/usr/bin/env python3
"""Two runs of `aws s3 sync` overlap, as under cron. The first is sending a file over a slow line when an editor saves a new version of the same size. The second run sends that,
and ends first. Then the first completes. A third run should mend that, as it does on S3. CONTROL=1 leaves the second run out. HOW=put takes a file that is sent in one request. Needs the AWS CLI."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels")
os.mkdir(src := cluster.work + "/src")
size = 6_000_000 if os.environ.get("HOW") == "put" else 9_000_000
old, new = os.urandom(size), os.urandom(size)
open(src + "/ep1.mov", "wb").write(old)
open(cluster.work + "/slow", "w").write("[default]\ns3 =\n  max_bandwidth = 450KB/s\n")
sync = lambda **more: subprocess.Popen(["aws", "s3", "sync", "--no-progress", src, "s3://reels"], env=dict(cluster.env(), **more), stdout=subprocess.PIPE, text=True)
def end(run, which):
    print(f"the {which} run says {run.communicate()[0].split(':')[0]!r}, and exits with {run.returncode}")
    run.returncode and which != "first" and give_up("a run has failed")
first = sync(AWS_CONFIG_FILE=cluster.work + "/slow")
while not subprocess.run(["ss", "-Htn", "dst", urlsplit(cluster.s3[0]).netloc], capture_output=True).stdout:
    time.sleep(0.05)
time.sleep(1.5)
open(cluster.work + "/new", "wb").write(new)
os.rename(cluster.work + "/new", src + "/ep1.mov")
time.sleep(1.1)
if not CONTROL:
    end(sync(), "second")
    print("the new version is dated", s3.must("HEAD", "/reels/ep1.mov").headers["last-modified"])
    value(s3, "/reels/ep1.mov") == new or give_up("the second run didn't save the new version")
first.poll() is None or give_up("the first run was too quick")
end(first, "first")
print("the object is dated", s3.must("HEAD", "/reels/ep1.mov").headers["last-modified"], "and the file", time.ctime(os.path.getmtime(src + "/ep1.mov")))
end(sync(), "last")
verdict([] if value(s3, "/reels/ep1.mov") == new else ["every run has exited with 0, the archive has the old version, and no later run sends the new one"])
