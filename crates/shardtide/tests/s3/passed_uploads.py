"""An upload that a later one has passed is confirmed, and counts as made just before that."""

import base64
import http.client
import json
import os
import re
import signal
import subprocess
import time
import unittest
import uuid
from urllib.parse import urlsplit

from every_pair import NO_HEADERS, OLD, Key, answered, api, make_bucket, must, numbered, s3
from late_tries import ago, read
from rig import CLUSTER, Signed, b3sum, sha256

KINDS = "plain", "versioned", "suspended", "locked"


def stalled_put(key, body=b"a rough cut", headers=NO_HEADERS, when=None):
    """Gives a function that sends the rest. It is as long as the master, so it passes for a try of that too."""
    signed = Signed("PUT", key.path, sha256(body), headers, when)
    line = http.client.HTTPConnection(urlsplit(signed.url).netloc)
    line.request("PUT", key.path, None, signed.headers | {"content-length": str(len(body)), "expect": "100-continue"})
    # The gateway asks for the body once the put has its place in the order.
    with line.sock.makefile("rb", 0) as answer:
        assert b" 100 " in answer.readline() and answer.readline() == b"\r\n"

    def finish():
        line.send(body)
        return line.getresponse()

    return finish


def in_parts(key):
    complete = key.complete("a rough cut")
    return lambda: answered(complete)


def events(key):
    page = json.loads(must(api("GET", f"/v1/events?bucket={key.bucket}&prefix={key.key}")).text)
    return [it["what"] for it in page["events"]]


def undelete(key, *flags):
    subprocess.run(["shardtide", "undelete", f"s3:/{key.path}", "--yes", *flags], check=True, capture_output=True)
    return read(key.path)


class Passed(unittest.TestCase):
    def test_the_later_write_stays_just_as_it_was(self):
        for kind in KINDS:
            for begin in stalled_put, in_parts:
                key = Key(make_bucket(kind))
                finish = begin(key)
                must(key.put("the masters"))
                look = lambda key=key: [must(s3("HEAD", key.path)).headers[it] for it in ("etag", "last-modified", "x-amz-version-id")]
                before, answer = look(), finish()
                self.assertEqual((answer.status, look(), read(key.path)), (200, before, "the masters"), kind)
                self.assertEqual(events(key), ["put", "put", "earlier_put"])
                if kind in ("versioned", "locked"):
                    self.assertEqual(read(f"{key.path}?versionId={answer.headers['x-amz-version-id']}"), "a rough cut")
                    must(s3("DELETE", f"{key.path}?versionId={before[2]}"))
                    self.assertEqual(read(key.path), "a rough cut")

    def test_however_long_its_line_has_stalled(self):
        """Only a put that can't go before the later one is refused, and then so that no client tries again."""
        bucket = make_bucket()
        cases = [(Key(bucket), Key.put, 200), (Key(bucket), Key.put_if_match, 400)]
        stalled = [stalled_put(key) for key, _, _ in cases]
        time.sleep(3)
        for key, write, _ in cases:
            must(write(key, "the masters"))
        time.sleep(6)
        for (key, _, status), finish in zip(cases, stalled, strict=True):
            self.assertEqual((finish().status, read(key.path)), (status, "the masters"))

    def test_the_one_that_began_last_wins_in_any_order(self):
        for order in (0, 1, 2), (2, 1, 0), (1, 2, 0), (2, 0, 1):
            key = Key(make_bucket())
            stalled = [stalled_put(key, b"take %d" % nth + b"." * nth) for nth in range(3)]
            self.assertEqual(([stalled[nth]().status for nth in order], read(key.path)), ([200] * 3, "take 2.."))

    def test_undelete_brings_it_back_but_never_as_what_the_key_showed(self):
        for goes_back_to, expected in (0, OLD.decode()), (1, "the masters"), (None, "a rough cut"):
            key = Key(make_bucket())
            finish, dates = stalled_put(key), []
            for step in lambda key=key: must(key.put("the masters")), finish:
                time.sleep(0.01)
                dates.append(json.loads(must(api("GET", "/v1/since")).text)["date"])
                time.sleep(0.01)
                step()
            self.assertEqual(undelete(key, *([] if goes_back_to is None else ["--since", dates[goes_back_to]])), expected)

    def test_it_gets_the_buckets_lock(self):
        key = Key(make_bucket("locked"))
        rule = "<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
        must(s3("PUT", f"/{key.bucket}?object-lock=", f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}</ObjectLockConfiguration>"))
        finish = stalled_put(key)
        must(key.put("the masters"))
        self.assertEqual(answered(s3("DELETE", f"{key.path}?versionId={finish().headers['x-amz-version-id']}")).status, 403)

    def test_with_a_given_time_it_changes_nothing(self):
        key = Key(make_bucket("versioned"))
        complete, since = key.complete("a rough cut"), json.loads(must(api("GET", "/v1/since")).text)["since"]
        time.sleep(0.01)
        must(key.put("the masters"))
        self.assertEqual((complete(None, {"shardtide-since": since}).status, events(key)), (503, ["put", "put"]))


class Refused(unittest.TestCase):
    """With 200, each of these would lose a master."""

    def test_an_upload_that_a_later_run_may_have_taken_over(self):
        key = Key(make_bucket())
        complete = key.complete("the masters")
        must(key.put("a rough cut"))
        upload = re.search("<UploadId>(.*)</UploadId>", must(s3("GET", f"/{key.bucket}?uploads=")).text)[1]
        must(s3("GET", f"{key.path}?uploadId={upload}"))
        self.assertEqual(answered(complete).status, 400)

    def test_one_by_rclone_which_would_delete_the_later_object(self):
        key = Key(make_bucket())
        complete = key.complete("a rough cut", {"user-agent": "rclone/v1.76.1"})
        must(key.put("the masters"))
        self.assertEqual((answered(complete).status, read(key.path)), (400, "the masters"))

    def test_also_under_another_name(self):
        key = Key(make_bucket())
        finish = stalled_put(key, headers={"x-amz-meta-mtime": "1700000000"})
        must(key.put("the masters"))
        time.sleep(1.5)
        self.assertEqual((finish().status, read(key.path)), (400, "the masters"))

    def test_a_retry_whose_id_may_be_that_of_an_older_call(self):
        key, call, agent = Key(make_bucket()), uuid.uuid4().hex, {"user-agent": "aws-sdk-cpp/1.11.400"}
        stalled_put(key, b"the old job", numbered(call, 1) | agent)
        time.sleep(2.5)
        must(key.put("the masters"))
        finish = stalled_put(key, b"the new job", numbered(call, 2) | agent)
        self.assertEqual((finish().status, read(key.path)), (400, "the masters"))

    def test_the_retry_of_a_copy(self):
        key, call = Key(make_bucket()), uuid.uuid4().hex
        self.assertEqual(key.copy("1")(None, numbered(call, 1) | {"shardtide-since": "long ago"}).status, 503)
        must(key.put("the masters"))
        time.sleep(2)
        self.assertEqual((answered(lambda: key.copy("1")(None, numbered(call, 2))).status, read(key.path)), (400, "the masters"))

    def test_a_try_that_was_late_before_another_put_passed_it(self):
        key = Key(make_bucket("versioned"))
        for it in "a rough cut", "the master":
            must(key.put(it))
        finish = stalled_put(key, when=ago(30))
        must(key.put("a mistake"))
        self.assertEqual((finish().status, events(key)), (400, ["put"] * 4))

    def test_one_that_only_a_mirrors_old_bytes_have_passed(self):
        for is_in_parts in False, True:
            key, draft = Key(make_bucket()), os.urandom(9)
            complete = key.complete("the masters")
            new = {"key": key.key, "id": b3sum(draft), "modified": "2020-01-01T00:00:00Z"}
            if is_in_parts:
                must(api("PUT", f"/v1/uploads/{new['id']}/parts/1", draft))
                must(api("POST", key.object, {"object": new, "parts": 1}))
            else:
                must(api("PUT", key.object, draft, {"shardtide-object": base64.b64encode(json.dumps(new).encode())}))
            self.assertEqual(answered(complete).status, 400)


class OldRclone(unittest.TestCase):
    def test_it_is_shown_no_empty_folder_with_an_objects_name_whatever_it_calls_itself(self):
        key = Key(make_bucket())
        listing = s3("GET", f"/{key.bucket}?delimiter=%2F&max-keys=1000&prefix={key.key}%2F")
        for headers, status in [
            ({"user-agent": "rclone/v1.60.1"}, 400),
            ({"user-agent": "backup/1.0", "accept-encoding": "gzip"}, 400),
            ({"user-agent": "rclone/v1.76.1", "accept-encoding": "gzip"}, 200),
            ({"user-agent": "backup/1.0"}, 200),
        ]:
            self.assertEqual(answered(lambda headers=headers: listing(None, headers)).status, status, headers)


class Pauses(unittest.TestCase):
    def test_no_older_upload_replaces_a_put_that_came_just_after_one(self):
        key = Key(make_bucket())
        complete = key.complete("a rough cut")
        gateway = next(it["pid"] for it in CLUSTER["processes"] if it["name"] == "gateway-0")
        os.kill(gateway, signal.SIGSTOP)
        time.sleep(3)
        os.kill(gateway, signal.SIGCONT)
        must(key.put("the masters"))
        answered(complete)
        self.assertEqual(read(key.path), "the masters")
        while api("GET", "/readyz")().status != 200:
            time.sleep(0.2)


if __name__ == "__main__":
    unittest.main()
