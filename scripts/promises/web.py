"""Single requests, native and S3, each to a gateway picked at random. Nothing here retries."""

import hashlib
import hmac
import http.client
import json
import re
import time
from dataclasses import dataclass, field
from urllib.parse import quote, urlsplit

from .record import NO_ANSWER, NOT_SENT, now

BUCKET = "reels"
PATIENCE = 40
KEPT_HEADERS = ("content-length", "content-range", "content-type", "retry-after", "etag", "x-shardtide-content-id")


@dataclass
class Answer:
    t0: float
    t1: float = 0
    status: int = NOT_SENT
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    cut: bool = False

    @property
    def ok(self):
        return 200 <= self.status < 300 and not self.cut

    def json(self):
        return json.loads(self.body)

    def tags(self, name):
        return [text.replace("&quot;", '"') for text in re.findall(f"<{name}>(.*?)</{name}>", self.body.decode())]


def exchange(url, method, path, headers, body=b"", chunked=False, stop_at=None, slow=0, silence=None):
    """`stop_at` hangs up after that much of the body. `slow` spreads the transfer over that many seconds.
    `silence` is after how many bytes to send nothing, and for how long."""
    answer = Answer(now())
    link = http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE)
    framing = {"transfer-encoding": "chunked"} if chunked else {"content-length": len(body)}
    try:
        link.connect()
        answer.status = NO_ANSWER
        link.putrequest(method, path, skip_accept_encoding=True)
        for name, value in (headers | framing).items():
            link.putheader(name, value)
        link.endheaders()
        send(link, body[:stop_at], chunked, stop_at is None, slow, silence or (0, 0))
        if stop_at is None:
            receive(link.getresponse(), answer, slow if method == "GET" else 0)
    except (OSError, http.client.HTTPException):
        answer.cut = answer.status > 0
    link.close()
    answer.t1 = now()
    return answer


def send(link, body, chunked, whole, slow, silence):
    cuts = sorted({*range(0, len(body), len(body) // 8 + 1), silence[0], len(body)})
    try:
        for at, end in zip(cuts, cuts[1:]):
            piece = body[at:end]
            time.sleep(silence[1] if at == silence[0] else 0)
            link.send(b"%x\r\n%b\r\n" % (len(piece), piece) if chunked else piece)
            time.sleep(slow / 8)
        if chunked and whole:
            link.send(b"0\r\n\r\n")
    except ConnectionError:
        pass  # A refusal may have come before the body had all gone.


def receive(response, answer, slow):
    answer.status = response.status
    answer.headers = {name: response.getheader(name) for name in KEPT_HEADERS if response.getheader(name)}
    time.sleep(slow)
    pieces = []
    try:
        while piece := response.read1(1 << 20):
            pieces.append(piece)
    finally:
        answer.body = b"".join(pieces)
    answer.cut = bool(response.length)


class Web:
    def __init__(self, cluster_file, record, rng):
        self.file, self.record, self.rng = cluster_file, record, rng

    def native(self, method, path, token=None, headers=None, **how):
        headers = {"authorization": f"Bearer {token or self.file['token']}", **(headers or {})}
        return exchange(self.rng.choice(self.file["gateways"]), method, path, headers, **how)

    def s3(self, method, key="", query=None, headers=None, **how):
        keys = self.file["s3"]
        url = self.rng.choice(keys["endpoints"])
        path = quote(f"/{BUCKET}/{key}" if key else f"/{BUCKET}")
        query = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items()))
        headers = sign(keys, method, urlsplit(url).netloc, path, query, headers or {})
        answer = exchange(url, method, f"{path}?{query}" if query else path, headers, **how)
        if method != "GET" and answer.status == 200 and (answer.cut or b"<Error>" in answer.body):
            answer.status, answer.cut = NO_ANSWER, False  # S3 may fail after it has said 200.
        return answer

    def note(self, op, answer, /, **facts):
        if answer.status >= 400:
            facts["error"] = answer.body[:400].decode(errors="replace")
        self.record.add(op, t0=answer.t0, t1=answer.t1, status=answer.status, headers=answer.headers, cut=answer.cut, **facts)
        return answer


def sign(keys, method, host, path, query, headers):
    """Signature version 4. The payload is unsigned, so that no checksum can hide a cut upload that was taken for whole."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = headers | {"x-amz-date": stamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
    signed = dict(sorted((headers | {"host": host}).items()))
    lines = [f"{name}:{value}" for name, value in signed.items()]
    request = "\n".join([method, path, query, *lines, "", ";".join(signed), "UNSIGNED-PAYLOAD"])
    scope = f"{stamp[:8]}/{keys['region']}/s3/aws4_request"
    signature = f"AWS4{keys['secret_key']}".encode()
    for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    proof = f"Credential={keys['access_key']}/{scope}, SignedHeaders={';'.join(signed)}, Signature={signature.hex()}"
    return headers | {"authorization": f"AWS4-HMAC-SHA256 {proof}"}
