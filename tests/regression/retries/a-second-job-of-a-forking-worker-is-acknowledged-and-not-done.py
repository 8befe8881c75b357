#!/usr/bin/env python3
"""No fault. A worker forks for each job, as RQ and Python's multiprocessing do. A job writes "upload", and moves it to "final", with
pyarrow, which is built on AWS's SDK for C++. That draws its invocation IDs from a generator that a child inherits, so each job sends
the same ones. Then a job saves a file, it is deleted by mistake, and the job is run again.
CONTROL=1 has the worker do the jobs itself. Needs pyarrow."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
import multiprocessing, pyarrow.fs
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3 = cluster.client()
s3.must("PUT", "/reels")
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
connect = lambda: pyarrow.fs.S3FileSystem(endpoint_override=cluster.s3[0], access_key=cluster.key[0], secret_key=cluster.key[1], region="us-east-1",
                                          allow_delayed_open=True)  # So that a small file is one put.


def save(key, data):
    with connect().open_output_stream("reels/" + key) as file:
        file.write(data)


def publish(cut):
    save("upload", cut)
    connect().move("reels/upload", "reels/final")


def run(job, *args):
    time.sleep(1.1)  # A call with an ID from the same second gets 503.
    if CONTROL:
        job(*args)
    else:
        child = multiprocessing.get_context("fork").Process(target=job, args=args)
        child.start(), child.join()
        child.exitcode == 0 or give_up("a job has failed")
    print(f"{job.__name__}{args} has succeeded", flush=True)


connect().get_file_info("reels")  # The worker looks whether the archive is there.
run(publish, b"draft"), run(publish, b"MASTER")
run(save, "ep1", b"MASTER"), s3.must("DELETE", "/reels/ep1"), run(save, "ep1", b"MASTER")
wrong = [f"{key} is {now!r}" for key in ("final", "ep1") if (now := value(s3, "/reels/" + key)) != b"MASTER"]
verdict(wrong + ["upload is still there"] * (s3("HEAD", "/reels/upload").status != 404))
