"""Has a release of Shardtide fill four small clusters, and packs each into an archive in this folder.

    unshare --net --uts sh -c 'ip link set lo up; hostname example; python3 write.py PROGRAM RELEASE URL PLAIN'

URL is that of an empty PostgreSQL database, for one of the four. PLAIN is the program of 8a78b3d5, which
begins two of them, so that they have plain blobs too. Run this once for each release, and never again:
the archives stand for what users have on their disks. Each has the cluster's directory, a backup of the ledger,
and `saved.json`, which lists what was confirmed. Their secrets and tokens protect nothing.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import SMALLEST_S3_PART, Cluster, content, joined, wait_until

# With 10 shards there are many volumes. With 60 the grid has rows.
SHAPES = {
    "redstuff-flash-changing-killed": "--code redstuff --disk-kind flash --shards 30 --tolerate 6 --stripe-size 90KB",
    "grid-hdd-changing": "--code grid --disk-kind hdd --shards 10 --tolerate 2 --stripe-size 2MB",
    "grid-flash-postgres": "--code grid --disk-kind flash --shards 60 --tolerate 12 --stripe-size 90KB",
    "redstuff-hdd-killed": "--code redstuff --disk-kind hdd --shards 10 --tolerate 2",
}


def save_blob(cluster, label, size, token=None):
    answer = json.loads(cluster.ok("PUT", "/v1/blobs", content(label, size), token))
    return {"id": answer["id"], "pieces": [[label, size]], "certificate": answer["certificate"]}


def fill(cluster, tag, sizes):
    """Makes one of each kind of edit."""
    kept, revoked = (cluster.run("token", "create", f"{name}-{tag}").strip() for name in ("kept", "revoked"))
    keys = json.loads(cluster.run("token", "s3", "--json", "--token", kept))
    cluster.run("token", "revoke", f"revoked-{tag}")
    blobs = [save_blob(cluster, f"{tag} {size}", size) | {"holds": ["local"]} for size in sizes]
    blobs.append(save_blob(cluster, f"{tag} shared", 500, kept) | {"holds": [f"kept-{tag}", "local"]})
    cluster.ok("PUT", f"/v1/blobs/{blobs[-1]['id']}/hold")

    s3, bucket, objects = cluster.s3(), f"reels-{tag}", {}
    for name in (bucket, f"empty-{tag}", f"gone-{tag}"):
        s3.create_bucket(Bucket=name)
    s3.delete_bucket(Bucket=f"gone-{tag}")
    for key, size in (("empty", 0), ("a/é ü", 3000), ("twice", 10), ("twice", 20), ("gone", 30)):
        piece = [f"{tag} {key} {size}", size]
        s3.put_object(Bucket=bucket, Key=key, Body=content(*piece), ContentType="video/mp4", Metadata={"reel": tag})
        objects[key] = [piece]
    s3.delete_object(Bucket=bucket, Key="gone")
    del objects["gone"]
    s3.delete_object(Bucket=bucket, Key="empty")
    cluster.run("undelete", "--yes", f"s3://{bucket}/empty")
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/twice")
    objects["copy"] = objects["twice"]
    buckets = {bucket: {key: describe(s3, bucket, key, pieces) for key, pieces in objects.items()}, f"empty-{tag}": {}}
    return {"token": kept, "keys": keys, "revoked": revoked, "blobs": blobs, "buckets": buckets,
            "versioned": fill_versions(cluster, tag), "limited": limit_tokens(cluster, tag)}


def fill_versions(cluster, tag):
    """A null version, others with each kind of lock, a delete marker, and every setting of a bucket."""
    s3, bucket, until = cluster.s3(), {"Bucket": f"vault-{tag}"}, "2120-01-01T00:00:00Z"

    def put(key, label, **more):
        where = bucket | {"Key": key}
        return where | {"VersionId": s3.put_object(**where, Body=content(f"{tag} {label}", 40), **more).get("VersionId")}

    s3.create_bucket(**bucket)
    put("master", "null")
    s3.put_bucket_versioning(**bucket, VersioningConfiguration={"Status": "Enabled"})
    s3.delete_object(**put("master", "removed"))
    s3.put_object_tagging(**put("draft", "tagged"), Tagging={"TagSet": [{"Key": "cut", "Value": "rough"}]})
    s3.delete_object(**bucket, Key="draft")
    default = {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 90}}
    s3.put_object_lock_configuration(**bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": default})
    put("master", "compliance", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=until, Tagging="cut=final")
    s3.put_object_retention(**put("master", "lengthened"), Retention={"Mode": "GOVERNANCE", "RetainUntilDate": until})
    s3.put_object_legal_hold(**put("master", "held"), LegalHold={"Status": "ON"})
    rule = {"ID": "old", "Status": "Enabled", "Filter": {"Prefix": "proxies/"}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30}}
    cors = {"AllowedOrigins": ["https://example.com"], "AllowedMethods": ["GET"]}
    s3.create_bucket(Bucket=f"locked-{tag}", ObjectLockEnabledForBucket=True)
    s3.put_object(Bucket=f"locked-{tag}", Key="only", Body=content(f"{tag} only", 40))
    names = f"vault-{tag}", f"locked-{tag}"
    for name in names:
        s3.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [rule]})
        s3.put_bucket_cors(Bucket=name, CORSConfiguration={"CORSRules": [cors]})
    return {name: cluster.versioned_bucket(name) for name in names}


def hide_versions(cluster, tag):
    """In each way there is. Gives each bucket's hidden versions, and what its keys have once `undelete` has run."""
    s3, plain, versioned, deleted = cluster.s3(), f"bin-{tag}", f"bin-versioned-{tag}", f"bin-deleted-{tag}"

    def put(bucket, key, cut):
        where = {"Bucket": bucket, "Key": key}
        return where | {"VersionId": s3.put_object(**where, Body=content(f"{bucket} {key} {cut}", 60), Metadata={"cut": cut}).get("VersionId")}

    keys = {plain: ["overwritten", "deleted"], versioned: ["overwritten", "deleted", "removed"], deleted: ["deleted"]}
    for bucket in keys:
        s3.create_bucket(Bucket=bucket)
    s3.put_bucket_versioning(Bucket=versioned, VersioningConfiguration={"Status": "Enabled"})
    for bucket in plain, versioned:
        put(bucket, "overwritten", "master")
        put(bucket, "overwritten", "rubbish")
    for bucket in keys:
        put(bucket, "deleted", "master")
        s3.delete_object(Bucket=bucket, Key="deleted")
    s3.delete_object(**put(versioned, "removed", "master"))
    s3.delete_bucket(Bucket=deleted)
    return {it: {"versions": cluster.hidden(it), "keys": keys[it], "exists": it != deleted} for it in keys}


def limit_tokens(cluster, tag):
    limits = {"scoped": f"--role add --scope reels-{tag}/a/ --expires 90y", "operator": "--role operator", "expired": "--expires 5s",
              "locking": "--longest-lock 30d"}
    tokens = {name: cluster.run("token", "create", f"{name}-{tag}", *flags.split()).strip() for name, flags in limits.items()}
    wait_until("the expiry", lambda: cluster.http("GET", "/v1/whoami", token=tokens["expired"])[0] == 401)
    return tokens


def describe(s3, bucket, key, pieces):
    head = s3.head_object(Bucket=bucket, Key=key)
    return {"pieces": pieces, "head": {it: str(head[it]) for it in ("ETag", "ContentType", "Metadata")},
            "date": head["LastModified"].timestamp()}


def save_in_parts(cluster, bucket, key):
    s3, where = cluster.s3(), {"Bucket": bucket, "Key": key}
    where["UploadId"] = s3.create_multipart_upload(**where)["UploadId"]
    pieces = [["first part", SMALLEST_S3_PART], ["last part", 700]]
    parts = [
        {"PartNumber": number, "ETag": s3.upload_part(**where, PartNumber=number, Body=content(*piece))["ETag"]}
        for number, piece in enumerate(pieces, 1)
    ]
    s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})
    return describe(s3, bucket, key, pieces)


def begin_uploads(cluster, bucket, key):
    """One of S3, which lacks its first part, and one of the HTTP API, which lacks its last."""
    s3, where = cluster.s3(), {"Bucket": bucket, "Key": key}
    where["UploadId"] = s3.create_multipart_upload(**where, Metadata={"reel": "open"})["UploadId"]
    pieces = [["S3 part 1", SMALLEST_S3_PART], ["S3 part 2", 900]]
    etag = s3.upload_part(**where, PartNumber=2, Body=content(*pieces[1]))["ETag"]
    own = [[f"{key} 1", 4096], [f"{key} 2", 800]]
    blob = subprocess.run(["b3sum", "--no-names"], input=joined(own), capture_output=True, check=True).stdout.decode().strip()
    cluster.ok("PUT", f"/v1/uploads/{blob}/parts/1", content(*own[0]))
    return {"s3": {"where": where, "pieces": pieces, "etag": etag}, "http": {"id": blob, "pieces": own}}


def save_and_delete(cluster, size):
    cluster.run("retention", "--grace", "1s")
    blob = save_blob(cluster, "deleted", size)["id"]
    cluster.ok("DELETE", f"/v1/blobs/{blob}")
    wait_until("the deletion", lambda: cluster.http("HEAD", f"/v1/blobs/{blob}")[0] == 410)
    wait_until("its space is back", lambda: all(node["stored_bytes"] < 10e6 for node in cluster.status()["nodes"]))
    cluster.run("retention", "--grace", "9d")
    return blob


def dump(postgres, to):
    subprocess.run(["pg_dump", "--no-owner", "--no-privileges", f"--file={to}", postgres], check=True)


def pass_a_day(cluster, postgres):
    """By the ledger's clock, so that a snapshot of the catalog is due."""
    cluster.local("down")
    client = ["psql", "--quiet", postgres, "--command"] if postgres else ["sqlite3", cluster.home / "ledger/ledger.db"]
    subprocess.run([*client, "UPDATE head SET clock_ms = clock_ms + 86400000"], check=True)
    cluster.local("up", "--detach")
    wait_until("a snapshot", lambda: cluster.status()["snapshot_age_seconds"] is not None)


def share_rights(cluster):
    cluster.run("group", "set", "show", "--allow", "write:reels-first/a/", "--allow", "read:vault-first")
    member = cluster.run("token", "create", "member", "--group", "show").strip()
    for account in "reels-first", "group:show", "token:kept-first":
        cluster.run("quota", "set", account, "3GB")
    return member


def save_on_a_detour(cluster):
    """With 2f shards away. Those nodes then come back."""
    cluster.local("add", 2)
    cluster.run("settings", "auto-epoch", "30d")
    away, before = [it for it in cluster.listing()["processes"] if it["name"] in ("node-3", "node-4")], cluster.status()
    for it in away:
        os.kill(it["pid"], signal.SIGSTOP)
    wait_until("an upload", lambda: cluster.http("PUT", "/v1/blobs", content("detour", 700))[0] < 300)
    blob = save_blob(cluster, "detour", 700)
    wait_until("status shows it", lambda: any("A volume has opened" in it for it in cluster.status()["warnings"]))
    for it in away:
        os.kill(it["pid"], signal.SIGCONT)
    cluster.finish_change()
    cluster.run("settings", "auto-epoch", "never")
    assert cluster.status()["epoch"] == before["epoch"]
    return blob | {"holds": ["local"]}


def write(cluster, shape, postgres, plain):
    top, program = cluster.home.parent, cluster.program
    cluster.program = plain if "changing" in shape else program
    cluster.local("up", "--detach", "--nodes", 5, *SHAPES[shape].split(), *(["--ledger", postgres] if postgres else []))
    saved = {"backed_up": fill(cluster, "first", [0, 1, 1025, 9001])}
    cluster.local("down")
    cluster.program = program
    cluster.local("up", "--detach")
    cluster.run("upgrade", "--finish")
    saved["recovery_key"], saved["member"] = cluster.key("recovery").split()[0], share_rights(cluster)
    pass_a_day(cluster, postgres)
    saved["backed_up"]["buckets"]["reels-first"]["parts"] = save_in_parts(cluster, "reels-first", "parts")
    # On flash it takes this many slivers before a node writes slice files. On a hard disk a handoff does.
    saved["deleted"] = save_and_delete(cluster, 150_000_000 if "flash" in shape else 2000)
    saved["in_grace"] = save_blob(cluster, "in grace", 600)
    cluster.ok("DELETE", f"/v1/blobs/{saved['in_grace']['id']}")
    cluster.begin_change("node-0")
    cluster.finish_change()
    saved["uploads"] = begin_uploads(cluster, "reels-first", "unfinished")
    saved["hidden"] = hide_versions(cluster, "first")
    if postgres:
        dump(postgres, top / "backup.sql")
    else:
        subprocess.run(["sqlite3", "-readonly", cluster.home / "ledger/ledger.db", f"VACUUM INTO '{top}/backup.db'"], check=True)
    if "changing" in shape:
        cluster.run("repair-rate", "10KB")
        cluster.begin_change("node-1")
    cluster.key("new")
    saved["later"] = fill(cluster, "second", [5000])
    if "changing" not in shape:
        saved["later"]["blobs"].append(save_on_a_detour(cluster))
    saved["sharing"], saved["keys"] = cluster.sharing(), json.loads(cluster.key("list", "--json"))
    saved["later_uploads"] = begin_uploads(cluster, "reels-second", "later")
    saved["hidden"] |= hide_versions(cluster, "second")
    saved["version"] = json.loads(cluster.run("upgrade", "--json"))["version"]
    saved["settings"] = {name: cluster.run("settings", name, value) for name, value in (("least-grace", "2d"), ("longest-lock", "99y"))}
    saved["events"], saved["grants"] = cluster.events(), cluster.grants()
    status = cluster.status()
    assert status["changing"] == ("changing" in shape)
    saved["status"] = {it: status[it] for it in ("cluster", "code", "grid_column", "shards", "tolerate", "public_keys")}
    saved["change"] = {it: status[it] for it in ("epoch", "changing", "repair_rate")}
    saved["retention"] = json.loads(cluster.run("retention", "--json"))
    (top / "saved.json").write_text(json.dumps(saved))
    if "killed" in shape:
        for process in cluster.listing()["processes"]:
            os.kill(process["pid"], signal.SIGKILL)


def main(program, release, url, plain):
    for shape in SHAPES:
        postgres = url if "postgres" in shape else None
        with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as top:
            cluster = Cluster(program, Path(top, "cluster"))
            try:
                write(cluster, shape, postgres, plain)
            finally:
                cluster.local("down")
            if postgres:
                dump(postgres, Path(top, "ledger.sql"))
            archive = Path(__file__).resolve().with_name(f"{release}-{shape}.tar.xz")
            left_out = [f"--exclude={it}" for it in ("cluster/logs/*", "cluster/config/*.toml", "cluster/cluster.json")]
            tar = ["tar", "--sparse", "--numeric-owner", "--use-compress-program=xz -9", *left_out]
            subprocess.run([*tar, "-cf", archive, *sorted(os.listdir(top))], cwd=top, check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
