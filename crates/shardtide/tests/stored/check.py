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
        psql = ["psql", "--quiet", "--set=ON_ERROR_STOP=1", "--command=DROP SCHEMA public CASCADE; CREATE SCHEMA public"]
        subprocess.run([*psql, *([f"--file={top / ledger}.sql"] if ledger else []), *postgres], check=True, stdout=subprocess.DEVNULL)
    elif ledger != "ledger":
        for file in (cluster.home / "ledger").iterdir():
            file.unlink()
        if ledger:
            shutil.copy(top / "backup.db", cluster.home / "ledger/ledger.db")
    return json.loads((top / "saved.json").read_text())


def check_bytes(saved):
    status = cluster.status()
    assert {it: status[it] for it in saved["status"]} == saved["status"]
    for blob in [*saved["backed_up"]["blobs"], *saved["later"]["blobs"], saved["in_grace"]]:
        assert cluster.ok("GET", f"/v1/blobs/{blob['id']}") == joined(blob["pieces"]), blob["id"]
        todays = json.loads(cluster.ok("GET", f"/v1/blobs/{blob['id']}/certificate"))
        for certificate in blob["certificate"], todays:
            (top / "certificate.json").write_text(json.dumps(certificate))
            cluster.run("verify", top / "certificate.json", "--key", saved["status"]["public_keys"][-1])


def check_names(*fills):
    s3, buckets = cluster.s3(), {name: objects for fill in fills for name, objects in fill["buckets"].items()}
    versioned = {name: was for fill in fills for name, was in fill.get("versioned", {}).items()}
    assert {it["Name"] for it in s3.list_buckets()["Buckets"]} == set(buckets) | set(versioned)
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


def check_all(saved):
    check_bytes(saved)
    check_names(saved["backed_up"], saved["later"])
    assert json.loads(cluster.run("retention", "--json")) == saved["retention"]
    for fill in saved["backed_up"], saved["later"]:
        cluster.ok("GET", "/v1/whoami", token=fill["token"])
        cluster.s3(fill["keys"]).list_buckets()
        assert cluster.http("GET", "/v1/whoami", token=fill["revoked"])[0] == 401
    # Clusters from before 0.2.0 have none of these.
    if "events" in saved:
        # A field that is newer than the cluster must be null.
        events = [{"holder": None} | it for it in saved["events"]]
        assert (now := cluster.events()[: len(events)]) == events, (now, events)
        assert cluster.grants() == {name: {"longest_lock_seconds": None} | it for name, it in saved["grants"].items()}
        assert {name: cluster.run("settings", name) for name in saved["settings"]} == saved["settings"]
        assert "restore" in cluster.run("undelete", "--dry-run", "s3://reels-second/gone")
        check_refusals("first", saved["backed_up"])
        check_refusals("second", saved["later"])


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
    # Its slivers are then rebuilt from the others' old parity, and checked against their old checksums.
    os.kill(next(it["pid"] for it in cluster.listing()["processes"] if it["name"] == "node-2"), signal.SIGKILL)
    cluster.begin_change("node-2")
    cluster.finish_change()
    cluster.run("fsck")
    check_all(saved)


def is_rebuilt_from_its_backup():
    saved = unpack("backup")
    rebuild = ["ledger", "rebuild", "--dir", cluster.home]
    if RECORDS_EDITS:
        cluster.run(*rebuild)
        check_all(saved)
    else:
        cluster.run(*rebuild, *WITHOUT_A_RECORD)
        check_bytes(saved)
        check_names(saved["backed_up"])


def is_rebuilt_from_its_nodes():
    saved = unpack(None)
    rebuild = ["ledger", "rebuild", "--dir", cluster.home]
    if RECORDS_EDITS:
        cluster.run(*rebuild)
        check_all(saved)
    else:
        cluster.run(*rebuild, *WITHOUT_A_RECORD)
        check_bytes(saved)


for case in goes_on, is_rebuilt_from_its_backup, is_rebuilt_from_its_nodes:
    print(case.__name__, file=sys.stderr)
    try:
        case()
    finally:
        cluster.local("down")
