#!/usr/bin/env python3
"""Two copies of the ledger, with no node failed. The live one confirms a bucket, its CORS rules, lifecycle rules and tags, an
object and its deletion. The stale one is then sent CreateBucket for that name, as rclone does before an upload, and answers 503.
After the rebuild the three settings are gone, and the editor can't undelete the object.

CONTROL=1 sends the stale copy CreateBucket for another name."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import main
from two_ledgers_rig import GRID, TwoCopies, ask, client, in_some_run, rebuild, serve, stop_and_restore


def settings(s3):
    calls = s3.get_bucket_cors, s3.get_bucket_lifecycle_configuration, s3.get_bucket_tagging
    return [ask(it, Bucket="reels") for it in calls]


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID)
    ada = fleet.cli("token", "create", "ada").stdout.strip()
    live, stale = client(fleet), client(fleet, ada, gateway=1)
    time.sleep(3)
    backup = fleet.backup()
    fleet.fail_over()

    live.create_bucket(Bucket="reels")
    live.put_bucket_cors(Bucket="reels", CORSConfiguration={"CORSRules": [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]})
    live.put_bucket_tagging(Bucket="reels", Tagging={"TagSet": [{"Key": "owner", "Value": "news"}]})
    rule = {"ID": "parts", "Status": "Enabled", "Filter": {}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 3}}
    live.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
    live.put_object(Bucket="reels", Key="master", Body=b"the master")
    live.delete_object(Bucket="reels", Key="master")
    before = settings(live)
    say("confirmed:", before)
    say("undelete --dry-run:", fleet.cli("undelete", "s3://reels", "--dry-run", token=ada).stdout.splitlines()[0])

    fleet.wake()
    say("CreateBucket at the stale copy:", ask(stale.create_bucket, Bucket="other" if CONTROL else "reels"))

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    after = settings(live)
    say("after the rebuild:", after)
    done = fleet.cli("undelete", "s3://reels", "--yes", token=ada, check=False)
    master = ask(live.get_object, Bucket="reels", Key="master")
    say(f"undelete: exit {done.returncode},", (done.stdout + done.stderr).strip(), "; then GET:", master)
    return after != before or master != b"the master"


main(in_some_run(case))
