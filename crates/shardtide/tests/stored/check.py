"""Opens an archive of write.py's with today's program, and reads all that it holds.

    check.py PROGRAM ARCHIVE FOLDER [URL]

It unpacks into FOLDER. URL is that of a scratch database, if the archive's ledger was PostgreSQL.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, content, fetch, joined

program, archive, top, *postgres = sys.argv[1:]
top = Path(top, "unpacked")
cluster = Cluster(program, top / "cluster")
# That release kept no record of edits or retirements on the nodes, so its backups are all that a rebuild has.
RECORDS_EDITS = not Path(archive).name.startswith("6b9345b")
OLDEST_VERSION = 12
WITHOUT_A_RECORD = ["--abandon-edits", "--retired", "node-0"]


def unpack(ledger):
    """`ledger` is "ledger", "backup", or None if it is lost."""
    shutil.rmtree(top, ignore_errors=True)
    top.mkdir()
    subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", top], check=True)
    if postgres:
        state = json.loads((cluster.home / "local.json").read_text())
        state["shape"]["ledger"] = postgres[0]
        (cluster.home / "local.json").write_text(json.dumps(state))
    put_in_place(ledger)
    return json.loads((top / "saved.json").read_text())


def put_in_place(ledger):
    if postgres:
        psql = ["psql", "--quiet", "--set=ON_ERROR_STOP=1", "--command=DROP SCHEMA public CASCADE; CREATE SCHEMA public"]
        subprocess.run([*psql, *([f"--file={top / ledger}.sql"] if ledger else []), *postgres], check=True, stdout=subprocess.DEVNULL)
    elif ledger != "ledger":
        for file in (cluster.home / "ledger").iterdir():
            file.unlink()
        if ledger:
            shutil.copy(top / "backup.db", cluster.home / "ledger/ledger.db")


def check_bytes(saved):
    status = cluster.status()
    assert {it: status[it] for it in saved["status"]} == saved["status"]
    for blob in [*saved["backed_up"]["blobs"], *saved["later"]["blobs"], saved["in_grace"]]:
        assert cluster.ok("GET", f"/v1/blobs/{blob['id']}") == joined(blob["pieces"]), blob["id"]
        todays = json.loads(cluster.ok("GET", f"/v1/blobs/{blob['id']}/certificate"))
        for certificate in blob["certificate"], todays:
            (top / "certificate.json").write_text(json.dumps(certificate))
            cluster.run("verify", top / "certificate.json", "--key", saved["status"]["public_keys"][-1])


def check_names(*fills, others=()):
    s3, buckets = cluster.s3(), {name: objects for fill in fills for name, objects in fill["buckets"].items()}
    versioned = {name: was for fill in fills for name, was in fill.get("versioned", {}).items()}
    assert {it["Name"] for it in s3.list_buckets()["Buckets"]} == {*buckets, *versioned, *others}
    for bucket, was in versioned.items():
        # 0.2.0 left S3's default out of its answer.
        was["bucket_lifecycle_configuration"].setdefault("TransitionDefaultMinimumObjectSize", "all_storage_classes_128K")
        assert (now := cluster.versioned_bucket(bucket)) == was, (now, was)
    for bucket, objects in buckets.items():
        assert {it["Key"] for it in s3.list_objects_v2(Bucket=bucket).get("Contents", [])} == set(objects)
        for key, was in objects.items():
            now = s3.get_object(Bucket=bucket, Key=key)
            assert now["Body"].read() == joined(was["pieces"]), key
            assert {it: str(now[it]) for it in was["head"]} == was["head"], key
            assert now["LastModified"].timestamp() == was["date"], key
    for blob in (blob for fill in fills for blob in fill["blobs"]):
        holds = json.loads(cluster.ok("GET", f"/v1/blobs/{blob['id']}/references"))["holds"]
        assert set(holds) - {"(rebuilt)"} == set(blob["holds"]), blob["id"]


def has_all_of(old, new):
    """Whether they are the same, but for fields that have been added since."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(name in new and has_all_of(it, new[name]) for name, it in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(has_all_of, old, new))
    return old == new


def check_all(saved):
    check_bytes(saved)
    hidden = saved.get("hidden", {})
    check_names(saved["backed_up"], saved["later"], others=[name for name, it in hidden.items() if it["exists"]])
    for bucket, was in hidden.items():
        assert has_all_of(was["versions"], now := cluster.hidden(bucket)), (now, was)
    assert json.loads(cluster.run("retention", "--json")) == saved["retention"]
    for fill in saved["backed_up"], saved["later"]:
        cluster.ok("GET", "/v1/whoami", token=fill["token"])
        cluster.s3(fill["keys"]).list_buckets()
        assert cluster.http("GET", "/v1/whoami", token=fill["revoked"])[0] == 401
    # Clusters from before 0.2.0 have none of these.
    if "events" in saved:
        # A field that is newer than the cluster must be null.
        events = [{"holder": None, "is_copy": False, "mirror": None, "displaced": None} | it for it in saved["events"]]
        assert (now := cluster.events()[: len(events)]) == events, (now, events)
        since = {"longest_lock_seconds": None, "groups": [], "permits": [], "subject": None, "is_shut_out": False}
        since |= {"networks": [], "no_links": False}
        assert cluster.grants() == {name: since | it for name, it in saved["grants"].items()}
        assert {name: cluster.run("settings", name) for name in saved["settings"]} == saved["settings"]
        assert "restore" in cluster.run("undelete", "--dry-run", "s3://reels-second/gone")
        check_refusals("first", saved["backed_up"])
        check_refusals("second", saved["later"])
    # Nor have those from before 0.3.0 these.
    if "sharing" in saved:
        assert (now := cluster.sharing()) == saved["sharing"], (now, saved["sharing"])
        assert has_all_of(saved["keys"], now := json.loads(cluster.key("list", "--json"))), (now, saved["keys"])
        reads = [f"/v1/buckets/reels-first/object?key={quote(key)}" for key in ("a/é ü", "twice")]
        assert [cluster.http("GET", it, token=saved["member"])[0] for it in reads] == [200, 403]


def check_refusals(tag, fill):
    def get(token, key):
        return cluster.http("GET", f"/v1/buckets/reels-{tag}/object?key={quote(key)}", token=fill["limited"][token])[0]

    assert [get("scoped", "a/é ü"), get("scoped", "twice"), get("expired", "twice")] == [200, 403, 401]
    assert cluster.http("GET", f"/v1/blobs/{fill['blobs'][1]['id']}", token=fill["limited"]["operator"])[0] == 403
    versions = fill["versioned"][f"vault-{tag}"]["Versions"]
    locked = [{"Key": it["Key"], "VersionId": it["VersionId"]} for it in versions if "ObjectLockMode" in it["object"]]
    answer = cluster.s3().delete_objects(Bucket=f"vault-{tag}", Delete={"Objects": locked})
    assert [it["Code"] for it in answer["Errors"]] == ["AccessDenied"] * 3


def finish_uploads(uploads):
    s3, (first, _), where = cluster.s3(), uploads["s3"]["pieces"], uploads["s3"]["where"]
    assert [it["ETag"] for it in s3.list_parts(**where)["Parts"]] == [uploads["s3"]["etag"]]
    etags = [s3.upload_part(**where, PartNumber=1, Body=content(*first))["ETag"], uploads["s3"]["etag"]]
    parts = [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, 1)]
    s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})
    name = {"Bucket": where["Bucket"], "Key": where["Key"]}
    got = s3.get_object(**name)
    assert (got["Body"].read(), got["Metadata"]) == (joined(uploads["s3"]["pieces"]), {"reel": "open"})
    s3.delete_object(**name)

    blob, pieces = uploads["http"]["id"], uploads["http"]["pieces"]
    cluster.ok("PUT", f"/v1/uploads/{blob}/parts/2", content(*pieces[1]))
    cluster.ok("POST", f"/v1/uploads/{blob}", b'{"parts": 2}')
    assert cluster.ok("GET", f"/v1/blobs/{blob}") == joined(pieces)


def undelete_all(saved):
    for bucket, was in saved.get("hidden", {}).items():
        cluster.run("undelete", "--yes", f"s3://{bucket}")
        for key in was["keys"]:
            got = cluster.s3().get_object(Bucket=bucket, Key=key)
            assert (got["Body"].read(), got["Metadata"]) == (content(f"{bucket} {key} master", 60), {"cut": "master"}), (bucket, key)


def finish_upgrade(saved):
    """Nothing else raises the version beyond the oldest that this program works with, not even a rebuild."""
    before = json.loads(cluster.run("upgrade", "--json"))
    assert before["version"] == max(saved.get("version", 0), OLDEST_VERSION)
    # A program of version 12 couldn't read what these store.
    for new in [
        "token create prometheus --role monitor",
        "token create vendor --role upload",
        "token create member --group show --scope reels",
        "token edit local --expires 1h",
        "group set show --nothing",
        "quota set reels 1GB",
        "usage",
        "sign-on off",
    ] * (before["version"] < 13):
        assert "upgrade --finish" in cluster.run(*new.split(), fails=True), new
    newest = max(it["version"] for it in before["processes"])
    finished = json.loads(cluster.run("upgrade", "--finish", "--json"))
    assert finished["version"] == newest
    assert finished["doubts"] == before["doubts"]
    confirm_rules(saved, finished["doubts"])
    check_usage()
    return newest


def confirm_rules(saved, doubts):
    """Their 30 days may have been `30,000`, so the finish names and disables them."""
    s3, buckets = cluster.s3(), [name for fill in ("backed_up", "later") for name in saved[fill].get("versioned", {})]
    assert doubts == [{"bucket": it, "rules": ["old"], "retention_days": None} for it in sorted(buckets)], doubts
    for bucket in buckets:
        [rule] = s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]
        assert rule["Status"] == "Disabled"
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule | {"Status": "Enabled"}]})
    assert json.loads(cluster.run("upgrade", "--finish", "--json"))["doubts"] == []


def check_usage():
    """The first count has what the old program wrote."""
    while (usage := json.loads(cluster.run("usage", "--json")))["is_counting"]:
        pass
    counted = {it["name"]: it["current"]["bytes"] for it in usage["accounts"] if it["kind"] == "bucket"}
    for bucket in (it["Name"] for it in cluster.s3().list_buckets()["Buckets"]):
        pages = cluster.s3().get_paginator("list_objects_v2").paginate(Bucket=bucket)
        assert counted.get(bucket, 0) == sum(it["Size"] for page in pages for it in page.get("Contents", [])), bucket


def check_nothing_was_mended():
    """Repair would hide the slivers that today's program can't read."""
    for process in cluster.listing()["processes"]:
        if process["name"] in ("node-2", "node-3", "node-4"):
            lines = fetch(process["metrics"])[1].decode().splitlines()
            for counter in "rotten_slivers_total", 'sliver_written_bytes_total{purpose="rebuild"}':
                assert f"shardtide_{counter} 0" in lines, (process["name"], counter)


def goes_on():
    saved = unpack("ledger")
    cluster.local("up", "--detach")
    status = cluster.status()
    assert {it: status[it] for it in saved["change"]} == saved["change"]
    check_all(saved)
    assert cluster.http("GET", f"/v1/blobs/{saved['deleted']}")[0] == 410
    cluster.finish_change()
    cluster.run("fsck")
    check_nothing_was_mended()
    finish_uploads(saved["uploads"])
    version = finish_upgrade(saved)
    if "later_uploads" in saved:
        finish_uploads(saved["later_uploads"])
    # Its slivers are then rebuilt from the others' old parity, and checked against their old checksums.
    os.kill(next(it["pid"] for it in cluster.listing()["processes"] if it["name"] == "node-2"), signal.SIGKILL)
    cluster.begin_change("node-2")
    cluster.finish_change()
    cluster.run("fsck")
    check_all(saved)
    if "hidden" in saved:
        # The record then has rows of both versions, and the backup is from before the upgrade.
        cluster.local("down")
        put_in_place("backup")
        # The nodes may have been stopped half way through deleting the old program's garbage.
        cluster.run("ledger", "rebuild", "--dir", cluster.home, "--abandon-fragments")
        assert json.loads(cluster.run("upgrade", "--json"))["version"] == version
        check_all(saved)
        undelete_all(saved)
    root = json.loads(cluster.http("PUT", "/v1/blobs", os.urandom(100))[1])["certificate"]["stripes"][0]["stripe"]["root"]
    assert root.endswith("ae52566c3b9de101"), "a new blob is not encrypted"


def is_rebuilt(ledger):
    saved = unpack(ledger)
    cluster.run("ledger", "rebuild", "--dir", cluster.home, *([] if RECORDS_EDITS else WITHOUT_A_RECORD))
    if RECORDS_EDITS:
        check_all(saved)
        # A rebuild ends unfinished uploads.
        assert not any(cluster.s3().list_multipart_uploads(Bucket=it).get("Uploads") for it in ("reels-first", "reels-second"))
    else:
        check_bytes(saved)
        if ledger:
            check_names(saved["backed_up"])
    if "hidden" in saved:
        finish_upgrade(saved)
        check_all(saved)
        undelete_all(saved)


def is_rebuilt_from_its_backup():
    is_rebuilt("backup")


def is_rebuilt_from_its_nodes():
    is_rebuilt(None)


for case in goes_on, is_rebuilt_from_its_backup, is_rebuilt_from_its_nodes:
    print(case.__name__, file=sys.stderr)
    try:
        case()
    finally:
        cluster.local("down")
