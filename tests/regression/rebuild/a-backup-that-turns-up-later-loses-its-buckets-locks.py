#!/usr/bin/env python3
"""A bucket has Object Lock, and its masters are locked for compliance. 40 days later the ledger is lost, and rebuilt with no backup,
so the bucket is missing. An editor's tool makes it again, as rclone does before any upload. Then the last backup turns up, and the
ledger is rebuilt from it, as the rebuild advises. That says that it has every edit. But the bucket has lost its versioning and its
Object Lock, a locked version gives NoSuchVersion, and an editor's plain delete removes another.

Two things are not an operator's own. The 40 days are stood for by moving the stopped ledger's clock on. And the ledger is made
like one that has just been upgraded: its old edits have expired, and a trigger keeps it from having a snapshot of the catalog.

CONTROL=1 makes a bucket of another name."""
import datetime
import os
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until
from two_ledgers_rig import GRID, ask, client, rebuild, serve, stop_and_restore


def sql(ledger, statements):
    subprocess.run(["sqlite3", ledger, statements], check=True)


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3, date = client(fleet), datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=3650)
    early, master = ({"Bucket": "reels", "Key": key} for key in ("early", "master"))
    s3.create_bucket(Bucket="reels")
    s3.put_object(**early, Body=b"from before versioning")
    s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
    s3.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    s3.put_object_retention(**early, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": date})
    first, _ = [s3.put_object(**master, Body=it, ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=date)["VersionId"]
                for it in (b"the first cut", b"the second cut")]
    fleet.put(b"a later edit")

    say("40 days pass, in which the nodes are replaced")
    fleet.stop_all(signal.SIGTERM)
    sql(f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000;"
        "DELETE FROM edits WHERE id < (SELECT saved FROM edits_head);"
        "CREATE TRIGGER no_snapshot BEFORE INSERT ON snapshot_pieces BEGIN SELECT RAISE(ABORT, 'no snapshot'); END")
    fleet.start_nodes(old := list(fleet.nodes))
    serve(fleet)
    until("an edit", lambda: fleet.put(b"a recent edit"))
    time.sleep(3)
    fleet.replace(old)
    time.sleep(3)
    backup = fleet.backup()
    sql(backup, "DROP TRIGGER no_snapshot")
    fleet.stop_all()
    fleet.nodes = {name: address for name, address in fleet.nodes.items() if name not in old}

    stop_and_restore(fleet, None)
    rebuild_abandoning(fleet, list(fleet.nodes), show=False)
    serve(fleet)
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    until("the token", fleet.status)
    editor = client(fleet, fleet.cli("token", "create", "editor", "--role", "write").stdout.strip())
    if ask(editor.get_object, **master) != "NoSuchBucket":
        raise SetUp("the nodes still had the old edits, or a snapshot")
    editor.create_bucket(Bucket="other" if CONTROL else "reels")
    say("after a rebuild with no backup, an editor has made a bucket")

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    lock = ask(editor.get_object_lock_configuration, Bucket="reels")
    cut = ask(editor.get_object, **master, VersionId=first)
    editor.delete_object(**early)
    kept = ask(editor.get_object, **early, VersionId="null")
    say("the bucket's Object Lock:", lock)
    say("the locked first cut:", cut)
    say("the locked null version, after an editor's delete of its key:", kept)
    return isinstance(lock, str) or (cut, kept) != (b"the first cut", b"from before versioning")


main(case)
