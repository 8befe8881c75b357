"""A local cluster, as its operator and its editors use it."""

import hashlib
import json
import os
import subprocess
import time
import tomllib
import urllib.error
import urllib.request

import boto3
from botocore.config import Config

SMALLEST_S3_PART = 5 << 20


def content(label, size):
    """The same bytes every time. Long ones repeat, so that they compress."""
    period = hashlib.shake_256(label.encode()).digest(size if size < 1 << 20 else 64)
    return (period * (size // max(len(period), 1) + 1))[:size]


def joined(pieces):
    return b"".join(content(*piece) for piece in pieces)


def fetch(request):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def wait_until(what, is_so):
    deadline = time.monotonic() + 120
    while not is_so():
        assert time.monotonic() < deadline, f"it never happened: {what}"
        time.sleep(0.2)


class Cluster:
    def __init__(self, program, home):
        self.program, self.home = program, home

    def listing(self):
        return json.loads((self.home / "cluster.json").read_text())

    def run(self, *words, fails=False):
        env = dict(os.environ)
        if (self.home / "cluster.json").exists():
            env["SHARDTIDE_ENDPOINT"] = self.listing()["gateways"][0]
            env["SHARDTIDE_TOKEN"] = self.listing()["token"]
        done = subprocess.run([self.program, *map(str, words)], env=env, capture_output=True, text=True, check=False)
        assert bool(done.returncode) == fails, (words, done.stdout, done.stderr)
        return done.stderr if fails else done.stdout

    def local(self, *words):
        return self.run("local", *words, "--dir", self.home)

    def status(self):
        return json.loads(self.run("status", "--json"))

    def http(self, method, path, body=None, token=None):
        kind = "application/json" if method == "POST" else "application/octet-stream"
        headers = {"Authorization": f"Bearer {token or self.listing()['token']}", "Content-Type": kind}
        return fetch(urllib.request.Request(self.listing()["gateways"][0] + path, body, headers, method=method))

    def ok(self, *request, **more):
        status, body = self.http(*request, **more)
        assert status < 300, (request[:2], status, body)
        return body

    def s3(self, keys=None):
        own = self.listing()["s3"]
        return boto3.client(
            "s3",
            endpoint_url=own["endpoints"][0],
            region_name=own["region"],
            aws_access_key_id=(keys or own)["access_key"],
            aws_secret_access_key=(keys or own)["secret_key"],
            config=Config(retries={"total_max_attempts": 1}, proxies={}),
        )

    def events(self):
        return [json.loads(line) for line in self.run("events", "--json").splitlines()]

    def grants(self):
        """Without their last use, which this very command changes."""
        listed = json.loads(self.run("token", "list", "--json"))
        return {it["name"]: {field: it[field] for field in it if field != "last_used"} for it in listed}

    def key(self, *words):
        coordinators = tomllib.loads((self.home / "config/gateway-0.toml").read_text())["coordinators"]
        return self.run("key", *words, "--secret-file", self.home / "secret", "--coordinators", coordinators)

    def sharing(self):
        accounts = json.loads(self.run("usage", "--json"))["accounts"]
        quotas = {f"{it['kind']} {it['name']}": it["quota"] for it in accounts if it["quota"]}
        return {"groups": json.loads(self.run("group", "list", "--json")), "quotas": quotas}

    def hidden(self, bucket):
        return json.loads(self.ok("GET", f"/v1/buckets/{bucket}/hidden"))["versions"]

    def versioned_bucket(self, bucket):
        """All that can be seen of it, as JSON."""
        s3 = self.s3()

        def ask(operation, **more):
            answer = getattr(s3, operation)(Bucket=bucket, **more)
            del answer["ResponseMetadata"]
            if "Body" in answer:
                answer["Body"] = answer["Body"].read().hex()
            return answer

        settings = "bucket_versioning", "object_lock_configuration", "bucket_lifecycle_configuration", "bucket_cors"
        seen = {it: ask(f"get_{it}") for it in settings} | ask("list_object_versions")
        for version in seen["Versions"]:
            for part in "object", "object_tagging":
                version[part] = ask(f"get_{part}", Key=version["Key"], VersionId=version["VersionId"])
        return json.loads(json.dumps(seen, default=lambda date: date.timestamp()))

    def begin_change(self, leaver):
        self.local("add", 1)
        self.run("retire", leaver)
        self.run("epoch", "advance")

    def finish_change(self):
        def is_settled():
            status = self.status()
            has_leavers = any(node["state"] == "retiring" for node in status["nodes"])
            return not status["changing"] and not has_leavers and status["margin_shards"] == status["tolerate"]

        self.run("repair-rate", "50MB")
        wait_until("the change has finished", is_settled)
