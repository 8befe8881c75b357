"""Writers that retry as boto3 does are linearizable by their calls, and not only by their tries.

They reach two gateways through a balancer which, like HAProxy, doesn't pass on that a client has gone.
The first gateway, whose pid is the argument, is paused, then cut off, and then loses its answers.
A call may be refused only for the other writer's that it overlaps, if either is a copy. It must then have no effect.
"""

import collections
import itertools
import os
import random
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from rig import S3, client

KEYS, FAULT_LASTS = 8, 4
requests_pass, answers_pass, over = threading.Event(), threading.Event(), threading.Event()
saves, refusals = collections.defaultdict(list), collections.defaultdict(list)
listener = socket.create_server(("127.0.0.1", 0))
random.seed(os.environ.get("SHARDTIDE_TEST_SEED"))


def pump(source, sink, passes, is_request):
    try:
        while data := source.recv(65536):
            if passes and is_request:
                passes.wait()
            # An interim answer asks for the body, without which there would be no edit.
            if not passes or passes.is_set() or data.startswith(b"HTTP/1.1 100"):
                sink.sendall(data)
        is_request or sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def balance():
    while True:
        near, is_faulty = listener.accept()[0], random.random() < 0.4
        url = urlsplit(S3["endpoints"][not is_faulty])
        far = socket.create_connection((url.hostname, url.port))
        for way in (near, far, is_faulty and requests_pass, True), (far, near, is_faulty and answers_pass, False):
            way[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=way, daemon=True).start()


def connect():
    s3 = boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{listener.getsockname()[1]}",
        aws_access_key_id=S3["access_key"],
        aws_secret_access_key=S3["secret_key"],
        region_name=S3["region"],
        config=Config(read_timeout=1.2, retries={"total_max_attempts": 100}),
    )
    # Without the usual backoff, so that many calls fit into a fault.
    hurry = lambda response, **_: 0.05 if not response or response[0].status_code == 503 else None
    s3.meta.events.register_first("needs-retry.s3", hurry)
    return s3


def edit(s3, key, name):
    """Gives its calls, each as (began, ended, whether it wrote, the value). `saves` and `refusals` get (began, ended, kind)."""
    calls, at = [], {"Bucket": "reels", "Key": key}

    def call(is_write, work):
        began = time.monotonic()
        value = work()
        calls.append((began, time.monotonic(), is_write, value))

    def read():
        try:
            return direct.get_object(**at)["Body"].read()
        except direct.exceptions.NoSuchKey:
            return None

    def write(kind, value):
        match kind:
            case "put":
                s3.put_object(**at, Body=value)
            case "copy":
                s3.copy_object(**at, CopySource=f"reels/{value.decode()}")
            case "delete":
                s3.delete_object(**at)
                return None
        return value

    for turn in itertools.count():
        if over.is_set():
            return calls
        value = f"{key}-{name}-{turn}".encode()
        direct.put_object(Bucket="reels", Key=value.decode(), Body=value)
        kind, began = random.choice(["put", "copy", "delete"]), time.monotonic()
        try:
            call(True, lambda: write(kind, value))
            saves[key, name] += [(began, time.monotonic(), kind)] * (kind != "delete")
        except s3.exceptions.ClientError as error:
            meta = error.response["ResponseMetadata"]
            assert meta["HTTPStatusCode"] == 400 and (kind == "put" or meta["RetryAttempts"] > 0), error
            assert kind != "delete" and "from an upload that began later" in str(error), error
            refusals[key, name].append((began, time.monotonic(), kind))
        for _ in range(3):
            call(False, read)
            time.sleep(0.1)


def is_linearizable(first, second):
    """Of two clients' calls. A state is how many of each have been placed, and the key's value."""
    seen, states = set(), [(0, 0, None)]
    while states:
        i, j, value = state = states.pop()
        if (i, j) == (len(first), len(second)):
            return True
        if state in seen:
            continue
        seen.add(state)
        for own, other, then in (first[i:], second[j:], (i + 1, j)), (second[j:], first[i:], (i, j + 1)):
            for began, _, is_write, its in own[:1]:
                if (is_write or its == value) and not (other and other[0][1] < began):
                    states.append((*then, its))
    return False


direct, gateway = client(S3["endpoints"][1]), int(sys.argv[1])
direct.create_bucket(Bucket="reels")
requests_pass.set(), answers_pass.set()
threading.Thread(target=balance, daemon=True).start()
faults = [
    (lambda: os.kill(gateway, signal.SIGSTOP), lambda: os.kill(gateway, signal.SIGCONT)),
    (requests_pass.clear, requests_pass.set),
    (answers_pass.clear, answers_pass.set),
]
jobs = [(connect(), f"key{key}", name) for key in range(KEYS) for name in "ab"]
with ThreadPoolExecutor(len(jobs)) as pool:
    editors = [pool.submit(edit, *job) for job in jobs]
    try:
        for begin, end in faults:
            begin()
            time.sleep(FAULT_LASTS)
            end()
            time.sleep(1.5)
    finally:
        over.set()
    histories = [editor.result() for editor in editors]
for pair in zip(histories[::2], histories[1::2]):
    assert is_linearizable(*pair), sorted(pair[0] + pair[1])
for (key, name), own in refusals.items():
    for began, ended, kind in own:
        rivals = saves[key, "b" if name == "a" else "a"]
        assert any(its_start < ended and began < its_end and "copy" in (kind, its) for its_start, its_end, its in rivals), (began, ended, kind, rivals)
