#!/usr/bin/env python3
"""A bucket with versions is emptied by one command, and `undelete` gives many keys a draft in place of their master.

`rclone purge` removes each version by a request of its own. boto3's `object_versions.delete()` removes 1,000 at a time,
so one key's versions can fall into two requests. CONTROL=1 removes all of a key's versions in one request.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig, wrong = Rig(), []


def by_rclone(bucket):
    if rig.tool("rclone", "purge", f"st:{bucket}").returncode:
        give_up("rclone failed")


def by_pages(bucket, size=1000):
    while versions := rig.admin.list_object_versions(Bucket=bucket, MaxKeys=size).get("Versions"):
        objects = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in versions]
        rig.admin.delete_objects(Bucket=bucket, Delete={"Objects": objects})


def case(bucket, count, purge, *flags):
    def write(key):
        for value in b"draft", b"rough cut", b"master":
            # Bytes that are known would be checked on every shard, each time.
            rig.admin.put_object(Bucket=bucket, Key=key, Body=value + key.encode())

    keys = [f"{nth:03}.mov" for nth in range(count)]
    rig.bucket(bucket)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, keys))
    by_pages(bucket, 999) if CONTROL else purge(bucket)
    done = rig.run("undelete", f"s3://{bucket}", *flags, "--yes")
    if others := {key: value for key in keys if (value := rig.read(bucket, key)) != b"master" + key.encode()}:
        command = " ".join(["undelete", f"s3://{bucket}", *flags])
        wrong.append(f"`{command}` exits with {done.returncode}, and {len(others)} of {count} keys lack their master: {others.popitem()}")


case("rclone", 20, by_rclone)
case("rclone-by", 20, by_rclone, "--by", "local")
case("pages", 334, by_pages)
verdict(wrong)
