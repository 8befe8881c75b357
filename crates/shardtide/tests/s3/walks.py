"""A file that moves to an earlier key while a bucket is gone through is not missed."""

import json
import os
import pathlib
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from relay import relay
from rig import CLUSTER, client, shardtide

s3 = client()
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="frames/first", Body=b"frame")
s3.put_object(Bucket="reels", Key="inbox", Body=b"master")


def copy(old, new):
    s3.copy_object(Bucket="reels", Key=new, CopySource=f"reels/{old}")


def rename(old, new):
    copy(old, new)
    s3.delete_object(Bucket="reels", Key=old)


def run_with_move(before, *command, then=lambda: None):
    """The master moves just before the first request with these words."""
    moves = [("inbox", "final")]

    def gate(_, path, __, forward):
        if before in path and moves:
            rename(*moves.pop())
            then()
        return forward()

    command = ["shardtide", *command, "--endpoint", relay(CLUSTER, gate)]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    rename("final", "inbox")
    return done


list(ThreadPoolExecutor(8).map(lambda n: copy("frames/first", f"frames/{n}"), range(1010)))

done = run_with_move("after=frames", "fixity", "s3://reels", "--json")
keys = [json.loads(line)["key"] for line in done.stdout.splitlines()]
assert (done.returncode, len(keys), keys[-1]) == (0, 1012, "final")



def fetch_report(_):
    request = urllib.request.Request(f"{CLUSTER['gateways'][0]}/v1/buckets/reels/fixity")
    request.add_header("authorization", f"Bearer {CLUSTER['token']}")
    with urllib.request.urlopen(request) as answer:
        return answer.read()


# Nothing can come between the pages of the HTTP API's report, so the master moves all the time.
reports = ThreadPoolExecutor().submit(list, ThreadPoolExecutor(2).map(fetch_report, range(24)))
while not reports.done():
    rename("inbox", "final")
    rename("final", "inbox")
assert all(b'"inbox"' in it or b'"final"' in it for it in reports.result())

for command in "fsck", "fixity":
    assert subprocess.run(["shardtide", command, "s3://reels/mistyped/"], check=False).returncode == 3
subprocess.check_call(["shardtide", "fixity", "s3://reels/in", "--after", "inbox"])

get = "get", "-r", "s3://reels", "-o", "out"
assert run_with_move("after=frames", *get).returncode == 0
assert pathlib.Path("out/final").read_bytes() == b"master"
done = run_with_move("key=inbox", *get, then=lambda: copy("frames/first", "inbox"))
assert done.returncode == 75


def run_with_edit(before, edit, *command):
    edits = [edit]

    def gate(_, path, __, forward):
        if before in path and edits:
            edits.pop()()
        return forward()

    return subprocess.check_output(["shardtide", *command, "--endpoint", relay(CLUSTER, gate)])


# Other keys have always had its old bytes.
run_with_edit("%2Ffirst", lambda: s3.put_object(Bucket="reels", Key="frames/first", Body=b"new"), *get)
assert pathlib.Path("out/frames/first").read_bytes() == b"new"

# The job's first page waits for a node that is stopped.
master = shardtide("ls", "s3://reels/inbox")["id"]
os.kill(node := int(sys.argv[1]), signal.SIGSTOP)
job = shardtide("fsck", "s3://reels", "--detach")["id"]
time.sleep(1)
rename("inbox", "final")
os.kill(node, signal.SIGCONT)
assert shardtide("fsck", "--resume", str(job))["blobs"] >= 1012
assert shardtide("stat", master)["last_checked"]

# A rename can also be undone by its versions.
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
copy("final", "inbox")
marker = s3.delete_object(Bucket="reels", Key="final")["VersionId"]


def undo():
    s3.delete_object(Bucket="reels", Key="final", VersionId=marker)
    s3.delete_object(Bucket="reels", Key="inbox")


assert master.encode() in run_with_edit("after=frames", undo, "fixity", "s3://reels")
