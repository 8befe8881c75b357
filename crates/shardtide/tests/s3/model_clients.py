"""No confirmed write is undone by one that began over 2 s before it.

Each history has a key of its own. A model client begins a write, and a proxy stalls, breaks, holds or repeats it, or
drops its answer. Later writes are confirmed, and the proxy lets go. Every pair of an older write and a fault is
played, and the rest is drawn. The arguments are a seed, and how often to play each pair.
"""

import base64
import http.client
import itertools
import json
import random
import re
import socket
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

from every_pair import api, make_bucket, must, s3
from late_tries import read
from rig import CLUSTER, S3, Signed, b3sum, client, sha256, shardtide

# Seconds from the older write's beginning to the later one's, and to the proxy's letting go.
LATER, HELD = 3, 7
# An SDK marks and signs each try, others only sign it, and MinIO's for Python sends one signature again.
STYLES = "sdk", "unmarked", "one signature"
SKEWS = 0, 0, -40, 40
OLDER = "put", "put if present", "parts", "copy", "copied parts", "form", "command", "delete"
LATERS = "put", "put if match", "parts", "copy", "copied parts", "form", "command", "undelete", "unmark"
FAULTS = "stalls", "breaks", "is given up", "is held", "is repeated", "loses its answer"


def new_token():
    token = shardtide("token", "create", uuid.uuid4().hex, "--role=write")["token"]
    return token, shardtide("token", "s3", SHARDTIDE_TOKEN=token)


@dataclass
class Try:
    url: str
    method: str
    headers: dict
    body: bytes

    def open(self, held_back=0):
        """Sends all but so many bytes. The gateway asks for a put's body once that has its place in the order."""
        url = urlsplit(self.url)
        line = socket.create_connection((url.hostname, url.port), 120)
        headers = {"host": url.netloc, "content-length": len(self.body)} | self.headers | ({"expect": "100-continue"} if held_back else {})
        head = [f"{self.method} {url.path}?{url.query}".rstrip("?") + " HTTP/1.1", *(f"{name}: {it}" for name, it in headers.items()), "", ""]
        line.sendall("\r\n".join(head).encode())
        if held_back:
            with line.makefile("rb", 0) as answer:
                assert b" 100 " in (first := answer.readline()) and answer.readline() == b"\r\n", first
        line.sendall(self.body[: len(self.body) - held_back])
        return line

    def send(self):
        return answer_on(self.open())


def answer_on(line):
    with line:
        answer = http.client.HTTPResponse(line)
        answer.begin()
        answer.text = answer.read().decode()
    # A completion may begin its answer before it fails.
    if answer.status == 200 and "<Error>" in answer.text:
        answer.status = 503 if "ServiceUnavailable" in answer.text else 400
    return answer


@dataclass
class Client:
    style: str
    skew: int
    token: tuple = field(repr=False)
    draw: random.Random = field(repr=False)

    def signed(self, method, path, body=b"", headers=None):
        """Yields a call's tries, each for any gateway."""
        call, this = uuid.uuid4().hex, None
        for number in itertools.count(1):
            if not this or self.style != "one signature":
                this = Signed(method, path, sha256(body), headers or {}, datetime.now(UTC) + timedelta(seconds=self.skew), self.token[1])
            marks = {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}"} if self.style == "sdk" else {}
            yield Try(self.draw.choice(S3["endpoints"]) + path, method, this.headers | marks, body)

    def command(self, bucket, key, body):
        new, call, first = base64.b64encode(json.dumps({"key": key, "id": b3sum(body)}).encode()).decode(), uuid.uuid4().hex, None
        for number in itertools.count(2):
            now = json.loads(must(api("GET", "/v1/since")).text)
            headers = {"authorization": f"Bearer {self.token[0]}", "shardtide-object": new, "shardtide-since": now["since"]}
            headers |= {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}"}
            headers |= {"shardtide-began": first["began"], "shardtide-began-at": first["since"]} if first else {}
            first = first or now
            yield Try(f"{self.draw.choice(CLUSTER['gateways'])}/v1/buckets/{bucket}/object", "PUT", headers, body)

    def form(self, bucket, key, body):
        form = FORMS.generate_presigned_post(bucket, key)
        part = '--cut\r\nContent-Disposition: form-data; name="{}"{}\r\n\r\n'
        fields = "".join(part.format(name, "") + f"{it}\r\n" for name, it in form["fields"].items()) + part.format("file", '; filename="a"')
        return itertools.repeat(Try(form["url"], "POST", {"content-type": "multipart/form-data; boundary=cut"}, fields.encode() + body + b"\r\n--cut--\r\n"))

    def write(self, kind, bucket, key, body):
        """Takes every step but the last, and gives a function that begins a call for that."""
        path, source = f"/{bucket}/{key}", {"x-amz-copy-source": f"{bucket}/{uuid.uuid4().hex}"}
        if kind.startswith("cop"):
            must(s3("PUT", "/" + source["x-amz-copy-source"], body))
        if kind.endswith("parts"):
            upload = re.search("<UploadId>(.*)</UploadId>", confirmed(lambda: self.signed("POST", f"{path}?uploads=")).text)[1]
            sent = (b"", source) if kind == "copied parts" else (body, None)
            part = confirmed(lambda: self.signed("PUT", f"{path}?partNumber=1&uploadId={upload}", *sent))
            etag = part.headers["etag"] or re.search("<ETag>(.*)</ETag>", part.text)[1]
            listed = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
            return lambda: self.signed("POST", f"{path}?uploadId={upload}", listed.encode())
        if kind == "put if match":
            etag = s3("HEAD", path)().headers["etag"]
            return lambda: self.signed("PUT", path, body, {"if-match": etag} if etag else {"if-none-match": "*"})
        return {
            "put": lambda: self.signed("PUT", path, body),
            "put if present": lambda: self.signed("PUT", path, body, {"if-match": "*"}),
            "copy": lambda: self.signed("PUT", path, b"", source),
            "delete": lambda: self.signed("DELETE", path),
            "form": lambda: self.form(bucket, key, body),
            "command": lambda: self.command(bucket, key, body),
        }[kind]


def retry(tries, most=3, sent=None):
    for this in itertools.islice(tries, most):
        if sent is not None:
            sent.append(this)
        if (answer := this.send()).status != 503:
            break
    return answer


def confirmed(call, sent=None):
    """No clock is locked out, however slow."""
    for _ in range(10):
        if (answer := retry(call(), sent=sent)).status != 503:
            break
    assert answer.status < 300, (answer.status, answer.text)
    return answer


def is_promised(kind, fault, writer):
    """Leaves out what can't happen, and what docs/guarantees.md says that no server can tell from a new call."""
    is_marked = kind == "command" or writer.style == "sdk" and kind != "form"
    is_dated = kind == "command" or kind != "form" and writer.skew <= 0
    if kind.endswith("parts"):
        return fault not in ("stalls", "breaks")
    return {
        "stalls": kind not in ("copy", "delete"),
        "breaks": is_marked and kind not in ("copy", "delete"),
        "is given up": is_dated,
        "is held": is_marked and is_dated,
        "is repeated": kind != "form",
        "loses its answer": is_marked,
    }[fault]


def begin(fault, call):
    """Gives a function that lets go."""
    if fault == "is repeated":
        confirmed(call, sent := [])
        return lambda: [it.send() for it in sent]
    tries = call()
    if fault == "loses its answer":
        assert retry(tries, most=20).status < 300
        return lambda: retry(tries)
    first = next(tries)
    if fault == "is given up":
        return first.send
    if fault == "is held":
        return lambda: retry(itertools.chain([first], tries))
    line = first.open(held_back=12)

    def let_go():
        if fault == "stalls":
            line.sendall(first.body[-12:])
            return answer_on(line)
        line.close()
        return retry(tries)

    return let_go


def play(seed, kind, fault):
    draw = random.Random(f"{seed} {kind} {fault}")
    bucket, key = draw.choice(BUCKETS), uuid.uuid4().hex
    path, is_versioned = f"/{bucket}/{key}", bucket.startswith("versioned")

    def some_client(styles=STYLES):
        # Those that share a token share a clock.
        style, skew = draw.choice(styles), draw.choice(SKEWS)
        skew = max(skew, 0) if style == "one signature" else skew
        return Client(style, skew, draw.choice(TOKENS[skew]), draw)

    writer = next((it for it in (some_client() for _ in range(50)) if is_promised(kind, fault, it)), None)
    if not writer:
        return None
    can_unmark = is_versioned and kind != "put if present"
    later = draw.choice([it for it in LATERS if can_unmark or it != "unmark"])
    for it in "the first cut", "the second cut":
        must(s3("PUT", path, it))
    marker = later == "unmark" and must(s3("DELETE", path)).headers["x-amz-version-id"]
    # A stalled body is longer than any buffer that a form's reader fills first.
    let_go = begin(fault, writer.write(kind, bucket, key, b"a draft" + b"." * draw.choice([12, 100_000] if kind != "form" else [100_000])))
    time.sleep(LATER)
    if marker:
        must(s3("DELETE", f"{path}?versionId={marker}"))
    elif later == "undelete":
        subprocess.run(["shardtide", "undelete", f"s3:/{path}", "--yes"], check=False, capture_output=True)
    else:
        confirmed(some_client().write(later, bucket, key, b"the master" + b"." * draw.choice([0, 9])))
    master = read(path)
    is_mistaken = is_versioned and later in ("put", "parts") and draw.random() < 0.7
    mistake = is_mistaken and must(s3("PUT", path, "a mistake")).headers["x-amz-version-id"]
    time.sleep(HELD - LATER)
    let_go()
    if mistake:
        must(s3("DELETE", f"{path}?versionId={mistake}"))
    # `undelete` may have had nothing to bring back.
    is_kept = read(path) == master or later == "undelete" and master == "the second cut"
    return "" if is_kept else f"{kind} {fault}, by {writer} in {bucket[:-33]}, has undone {later}" + " under a mistake" * is_mistaken


seed, rounds = sys.argv[1], int(sys.argv[2])
BUCKETS = [make_bucket(it) for it in ("plain", "versioned", "suspended")]
TOKENS, FORMS = {skew: [new_token(), new_token()] for skew in set(SKEWS)}, client()
cases = [(f"{seed} {nth}", *it) for nth in range(rounds) for it in itertools.product(OLDER, FAULTS)]
with ThreadPoolExecutor(64) as pool:
    played = [it for it in pool.map(lambda it: play(*it), cases) if it is not None]
undone = sorted(filter(None, played))
assert len(played) >= 30 * rounds, len(played)
assert not undone, f"{len(undone)} of {len(played)} with the seed {seed}:\n" + "\n".join(undone)
print(len(played), "histories")
