#!/usr/bin/env python3
"""Counts the 503s that boto3, the AWS CLI, rclone, mc and s5cmd get on their defaults, and the calls that fail.
MinIO's SDK for Python joins them if it is installed.

    SHARDTIDE=PROGRAM count_refusals.py [CASE ...]

In the cases named "slow" the cluster's clocks are 30 s ahead of the clients'. It needs root.
"""

import importlib.util
import io
import os
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[4] / "tests/regression/lib"))
import s3_rig

s3_rig.isolate()
CLIENTS = "boto3", "aws", "rclone", "mc", "s5cmd", *(["minio"] if importlib.util.find_spec("minio") else [])


class Proxy:
    """Counts the answers 503. `instead` is called once in place of passing on the answer to a write."""

    def __init__(self, port):
        self.refusals, self.instead, self.port = 0, None, port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near, far, asked = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port)), [b""]
            for ends in (near, far, asked, False), (far, near, asked, True):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, asked, is_answer):
        try:
            while data := source.recv(65536):
                if not is_answer and data.startswith((b"PUT /", b"GET /", b"HEAD /", b"POST /", b"DELETE /")):
                    asked[0] = data
                self.refusals += is_answer and b"HTTP/1.1 503" in data
                if is_answer and b"HTTP/1.1 200" in data and asked[0].startswith(b"PUT /reels/") and b"-key" in asked[0][:99] and self.instead:
                    instead, self.instead = self.instead, None
                    instead()
                    break
                sink.sendall(data)
        except OSError:
            pass
        for it in source, sink:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Client:
    def __init__(self, cluster, name):
        self.name, self.cluster, self.proxy = name, cluster, Proxy(urlsplit(cluster.s3[0]).port)
        url, (access, secret) = self.proxy.url, cluster.key
        self.boto, self.calls = s3_rig.boto(cluster, url), Counter()
        self.env = cluster.env() | {"AWS_ENDPOINT_URL": url, "S3_ENDPOINT_URL": url, "MC_HOST_it": url.replace("//", f"//{access}:{secret}@")}
        self.env |= {f"RCLONE_CONFIG_IT_{key}": it for key, it in {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": url, "ENV_AUTH": "true"}.items()}
        self.env.pop("AWS_CA_BUNDLE", None)

    def edit(self, key, body=None):
        file, path = Path(self.cluster.work, os.urandom(8).hex()), f"reels/{key}"
        file.write_bytes(body or b"")
        put, delete = {
            "aws": (["s3", "cp", file, f"s3://{path}"], ["s3", "rm", f"s3://{path}"]),
            "rclone": (["copyto", file, f"it:{path}"], ["delete", "--include", key, "it:reels"]),
            "mc": (["cp", file, f"it/{path}"], ["rm", "--force", f"it/{path}"]),
            "s5cmd": (["cp", file, f"s3://{path}"], ["rm", f"s3://{path}"]),
        }.get(self.name, (None, None))
        if put:
            done = subprocess.run([self.name, *(put if body else delete)], env=self.env, capture_output=True, check=False, timeout=600)
            # Another writer may have deleted the object that a tool goes on to look at.
            self.calls[done.returncode and ("refused" if b"held up" in done.stdout + done.stderr else "other")] += 1
            return
        if self.name == "minio":
            sdk = importlib.import_module("minio").Minio(urlsplit(self.proxy.url).netloc, *self.cluster.key, secure=False, region="us-east-1")
            try:
                sdk.put_object("reels", key, io.BytesIO(body), len(body)) if body else sdk.remove_object("reels", key)
                self.calls[0] += 1
            except importlib.import_module("urllib3.exceptions").MaxRetryError:
                self.calls["refused"] += 1
            return
        try:
            self.boto.put_object(Bucket="reels", Key=key, Body=body) if body else self.boto.delete_object(Bucket="reels", Key=key)
            self.calls[0] += 1
        except self.boto.exceptions.ClientError:
            self.calls["refused"] += 1


def lock_file(client, _):
    for nth in range(12):
        client.edit(f"{client.name}-key", None if nth % 2 else b"lock")


def busy_key(client, other):
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: lock_file(client, other), range(4)))


def anothers_key(client, other):
    for nth in range(5):
        other.must("PUT", f"/reels/{(key := f'{client.name}-key-{nth}')}", b"another editor's")
        client.edit(key, b"master")


def hand_over(client, other):
    for _ in range(4):
        other.must("PUT", f"/reels/{client.name}-key", b"another editor's")
        client.edit(f"{client.name}-key")


def lost_answer(client, other):
    for nth in range(3):
        key = f"{client.name}-key-{nth}"
        client.proxy.instead = lambda key=key: (other.must("PUT", f"/reels/{key}", b"another editor's"), time.sleep(1))
        client.edit(key, b"draft")


CASES = {f"{clock}-{it.__name__}": (it, ahead) for clock, ahead in (("right", 0), ("slow", 30)) for it in (lock_file, busy_key, anothers_key, hand_over, lost_answer)}
for case in sys.argv[1:] or CASES:
    (work, ahead), before = CASES[case], dict(os.environ)
    os.environ.update(s3_rig.clock(f"+{ahead}") if ahead else {})
    cluster = s3_rig.Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
    os.environ.clear()
    os.environ.update(before)
    other = cluster.client(key=cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))
    other.ahead = ahead
    other.must("PUT", "/reels")
    clients = [Client(cluster, name) for name in CLIENTS]
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda it, work=work, other=other: work(it, other), clients))
    print(case, *(f"{it.name}: {it.proxy.refusals} refusals, calls {dict(it.calls)};" for it in clients), flush=True)
    cluster.clean()
