"""Every edit of a key against every other, plain, versioned, suspended and locked.

The first edit is answered or refused, and the second follows. Then one more of the first's tries arrives, and
must change nothing. Arguments choose the kinds of bucket.
"""

import base64
import hashlib
import http.client
import itertools
import json
import os
import re
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from types import MappingProxyType
from urllib.parse import urlsplit

from rig import CLUSTER, Signed, b3sum, sha256

NO_HEADERS = MappingProxyType({})
DRAFT, OLD = b"a draft", b"the first cut"
DRAFT_ID, OLD_ID = b3sum(DRAFT), b3sum(OLD)
UNTIL = (datetime.now(UTC) + timedelta(days=9)).strftime("%Y-%m-%dT%H:%M:%SZ")
UNJUDGED = object()
# The held-up edits that could undo the second.
JUDGED_AT_LEAST = {"plain": 365, "versioned": 339, "suspended": 365, "locked": 68}


def exchange(url, method, body, headers):
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc)
    connection.request(method, f"{url.path}?{url.query}".rstrip("?"), body, headers)
    answer = connection.getresponse()
    answer.text = answer.read().decode()
    connection.close()
    return answer


def s3(method, path, body=b"", headers=NO_HEADERS):
    """A request, which is sent by calling it with a signature's date and more headers."""
    body = body.encode() if isinstance(body, str) else body
    headers = headers | {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}

    def send(when=None, more=NO_HEADERS):
        signed = Signed(method, path, sha256(body), headers, when)
        return exchange(signed.url, method, body, signed.headers | more)

    return send


def api(method, path, body=b"", headers=NO_HEADERS):
    body = body if isinstance(body, bytes) else json.dumps(body)
    headers = headers | {"authorization": f"Bearer {os.environ['SHARDTIDE_TOKEN']}", "content-type": "application/json"}

    def send(when=None, more=NO_HEADERS):
        return exchange(CLUSTER["gateways"][0] + path, method, body, headers | more)

    send.is_native = True
    return send


def answered(request):
    """As any client does, it tries again after a 503."""
    for _ in range(20):
        if (answer := request()).status != 503:
            break
        time.sleep(0.2)
    return answer


def must(request):
    answer = answered(request)
    assert answer.status < 300, (answer.status, answer.text)
    return answer


def tagging(value):
    return f"<Tagging><TagSet><Tag><Key>state</Key><Value>{value}</Value></Tag></TagSet></Tagging>"


def versioning(bucket, status):
    return s3("PUT", f"/{bucket}?versioning=", f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>")


def make_bucket(kind="plain"):
    bucket = f"{kind}-{uuid.uuid4().hex}"
    must(s3("PUT", f"/{bucket}", headers={"x-amz-bucket-object-lock-enabled": str(kind == "locked").lower()}))
    for status in {"versioned": ["Enabled"], "suspended": ["Enabled", "Suspended"]}.get(kind, []):
        must(versioning(bucket, status))
    must(s3("PUT", f"/{bucket}/source", DRAFT))
    return bucket


class Key:
    """One that has an object. Each edit's method gives a request, and takes a word to make its value of."""

    def __init__(self, bucket):
        self.bucket, self.key = bucket, uuid.uuid4().hex
        self.path, self.object = f"/{bucket}/{self.key}", f"/v1/buckets/{bucket}/object"
        self.version = must(s3("PUT", self.path, OLD)).headers["x-amz-version-id"] or "null"

    def state(self):
        headers = answered(s3("HEAD", self.path)).headers if self.bucket.startswith("locked") else {}
        locks = [headers.get(f"x-amz-object-lock-{it}") for it in ("mode", "legal-hold")]
        return must(api("GET", f"/v1/buckets/{self.bucket}/versions?key={self.key}")).text, locks

    def own_id(self):
        return json.loads(must(api("GET", f"{self.object}?key={self.key}")).text)["version"]

    def put(self, word):
        return s3("PUT", self.path, word)

    def put_if_match(self, word):
        return s3("PUT", self.path, word, {"if-match": f'"{hashlib.md5(OLD).hexdigest()}"'})

    def put_if_absent(self, word):
        return s3("PUT", self.path, word, {"if-none-match": "*"})

    def copy(self, word, source=None, headers=NO_HEADERS):
        replace = {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-take": word}
        return s3("PUT", self.path, b"", headers | replace | {"x-amz-copy-source": source or f"{self.bucket}/source"})

    def copy_if_absent(self, word):
        return self.copy(word, headers={"if-none-match": "*"})

    def change_metadata(self, word):
        return self.copy(word, self.path)

    def complete(self, word, headers=NO_HEADERS):
        upload = re.search("<UploadId>(.*)</UploadId>", must(s3("POST", f"{self.path}?uploads=")).text)[1]
        etag = must(s3("PUT", f"{self.path}?partNumber=1&uploadId={upload}", word)).headers["etag"]
        parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
        return s3("POST", f"{self.path}?uploadId={upload}", parts, headers)

    def complete_if_absent(self, word):
        return self.complete(word, {"if-none-match": "*"})

    def delete(self, _):
        return s3("DELETE", self.path)

    def delete_in_batch(self, _):
        return s3("POST", f"/{self.bucket}?delete=", f"<Delete><Object><Key>{self.key}</Key></Object></Delete>")

    def remove_version(self, _):
        return s3("DELETE", f"{self.path}?versionId={self.version}")

    def tag(self, word):
        return s3("PUT", f"{self.path}?tagging=", tagging(word))

    def tag_version(self, word):
        return s3("PUT", f"{self.path}?tagging=&versionId={self.version}", tagging(word))

    def hold(self, word):
        return s3("PUT", f"{self.path}?legal-hold=", f"<LegalHold><Status>{'OFF' if word == 'first' else 'ON'}</Status></LegalHold>")

    def retain(self, word):
        lock = "" if word == "first" else f"<Mode>GOVERNANCE</Mode><RetainUntilDate>{UNTIL}</RetainUntilDate>"
        return s3("PUT", f"{self.path}?retention=", f"<Retention>{lock}</Retention>", {"x-amz-bypass-governance-retention": "true"})

    def api_put(self, _):
        new = base64.b64encode(json.dumps({"key": self.key, "id": DRAFT_ID}).encode())
        return api("PUT", self.object, DRAFT, {"shardtide-object": new})

    def api_name(self, _):
        return api("POST", self.object, {"object": {"key": self.key, "id": DRAFT_ID}})

    def api_complete(self, _):
        blob = b3sum(body := os.urandom(9))
        must(api("PUT", f"/v1/uploads/{blob}/parts/1", body))
        return api("POST", self.object, {"object": {"key": self.key, "id": blob}, "parts": 1})

    def api_confirm(self, _):
        return api("POST", f"{self.object}/confirm", {"key": self.key, "id": OLD_ID})

    def api_tag(self, word):
        return api("PATCH", f"{self.object}?key={self.key}", {"tags": {"state": word}})

    def api_delete(self, _):
        return api("DELETE", f"{self.object}?key={self.key}")

    def api_remove_version(self, _):
        return api("DELETE", f"{self.object}?key={self.key}&version={self.own_id()}")

    def api_undelete(self, _):
        return api("POST", f"/v1/buckets/{self.bucket}/undelete", [{"key": self.key, "version": self.own_id()}])


EDITS = [name for name in vars(Key) if name[0] != "_" and name not in ("state", "own_id")]


def numbered(call, number):
    return {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}"}


def since():
    return {"shardtide-since": json.loads(must(api("GET", "/v1/since")).text)["since"]}


def check_tries(bucket, first, second):
    key, call = Key(bucket), uuid.uuid4().hex
    request, later = getattr(key, first)("first"), getattr(key, second)("the second")
    stamp, now = since(), datetime.now(UTC)
    numbers = itertools.count(2)
    told = answered(lambda: request(now, numbered(call, next(numbers))))
    assert told.status < 300 or "absent" in first and told.status == 412, (first, told.status, told.text)
    assert (status := answered(later).status) != 503, (first, second, status)
    before = key.state()
    if told.status < 300 and first != "api_confirm":
        again = answered(lambda: request(now, numbered(call, next(numbers))))
        whole = [(it.status, it.text, it.headers["x-amz-version-id"], it.headers["x-amz-copy-source-version-id"]) for it in (told, again)]
        if whole[0] != whole[1] or key.state() != before:
            return f"a retry took effect, or its answer differs: {whole}"
    number = next(numbers) - 1
    tries = {
        "an earlier try": lambda: request(now, numbered(call, 1)),
        "a proxy's copy": lambda: request(now, numbered(call, number)),
        "a late try with no ID": lambda: request(now - timedelta(seconds=30), stamp if hasattr(request, "is_native") else {}),
    }
    for what, send in tries.items():
        status = send().status
        if key.state() != before:
            return f"{what} got {status}, and took effect"


def check_held_up(bucket, first, second):
    """The first has no try but one that comes after the second. It may take effect only if it undoes nothing."""
    key = Key(bucket)
    request, later, stamp = getattr(key, first)("first"), getattr(key, second)("the second"), since()
    # The ledger's clock counts milliseconds.
    while since()["shardtide-since"][:12] == stamp["shardtide-since"][:12]:
        pass
    if (status := answered(later).status) >= 300:
        # The key has an object, so these alone must be refused. That leaves the first nothing to undo.
        return UNJUDGED if "absent" in second and status == 412 else f"the second got {status}"
    before, status = key.state(), request(None, stamp).status
    parts = [next((part for part in ("tag", "hold", "retain") if part in it), None) for it in (first, second)]
    is_by_id = first == "api_remove_version" or "version" in first and key.version != "null"
    is_of_other_version = is_by_id and not parts[1] and second not in ("api_confirm", "api_undelete")
    is_of_other_part = all(parts) and parts[0] != parts[1]
    if is_of_other_version or is_of_other_part:
        return UNJUDGED
    if key.state() != before:
        return f"it was held up, got {status}, and took effect"


def main(kinds):
    cases = []
    for kind in kinds:
        edits = [it for it in EDITS if kind == "locked" or it not in ("hold", "retain")]
        pairs = [it for it in itertools.product(edits, edits) if kind != "locked" or {"hold", "retain"} & set(it)]
        bucket = make_bucket(kind)
        cases += [(check, bucket, *pair) for pair in pairs for check in (check_tries, check_held_up)]
    # Requests that come together share their transactions, and their rounds of the nodes.
    with ThreadPoolExecutor(40) as pool:
        outcomes = list(pool.map(lambda case: case[0](*case[1:]), cases))
    judged = [(case, why) for case, why in zip(cases, outcomes, strict=True) if why is not UNJUDGED]
    wrong = [f"{bucket}: {first}, then {second}: {why}" for (_, bucket, first, second), why in judged if why]
    assert not wrong, "\n".join([*wrong, f"{len(wrong)} of {len(judged)} cases"])
    held_up = sum(case[0] is check_held_up for case, _ in judged)
    assert held_up >= sum(JUDGED_AT_LEAST[kind] for kind in kinds), f"only {held_up} held-up edits were judged"


if __name__ == "__main__":
    main(sys.argv[1:])
