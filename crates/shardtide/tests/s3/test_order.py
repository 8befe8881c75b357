"""The order of a key's values, and their dates."""

import base64
import hashlib
import http.client
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from urllib.parse import urlsplit

from rig import S3, Case, Signed, sha256, shardtide


def ahead(seconds):
    return datetime.now(timezone.utc) + timedelta(seconds=seconds)


def new_key():
    token = shardtide("token", "create", uuid.uuid4().hex, "--role=write")["token"]
    return shardtide("token", "s3", SHARDTIDE_TOKEN=token)


class Tries(Case):
    first_signed = {}

    def attempt(self, call, number, method, body=b"", headers={}):
        """All of a call's tries are signed in one second."""
        sdk = {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}; max=5"}
        when = self.first_signed.setdefault(call, datetime.now(timezone.utc))
        return Signed(method, f"/{self.bucket}/a", sha256(body), headers, when).send(body, sdk)[0]

    def requests(self):
        self.put("source", b"draft")
        copy = {"x-amz-copy-source": f"{self.bucket}/source"}
        return (("PUT", b"draft"), 200), (("PUT", b"", copy), 200), (("DELETE",), 204)

    def test_the_tries_of_one_call_take_effect_once_in_any_order(self):
        for request, status in self.requests():
            for tries in {1: status, 2: status}, {2: status, 1: 503}, {1: status, 3: status, 2: 503, 4: status}:
                call = uuid.uuid4().hex
                for nth, (number, answer) in enumerate(tries.items()):
                    self.assertEqual(self.attempt(call, number, *request), answer)
                    if nth:
                        self.assertEqual(self.read("a"), b"master")
                    self.put("a", b"master")
                    self.put("source", call.encode())

    def test_a_new_call_with_an_old_id_is_carried_out(self):
        for request, status in self.requests():
            call = uuid.uuid4().hex
            self.assertEqual(self.attempt(call, 1, *request), status)
            self.put("a", b"between")
            self.first_signed[call] += timedelta(seconds=1)
            self.assertEqual(self.attempt(call, 1, *request), status)
            self.assertEqual([self.read("a")] if "a" in self.keys() else [], [b"draft"] * (status == 200))

    def test_one_whose_first_try_was_lost_is_not_confirmed_unmade_if_ids_are_known_to_repeat(self):
        for earlier_calls, agent in (1, {"user-agent": "aws-sdk-cpp/1.11.400"}), (2, {}):
            call = uuid.uuid4().hex
            for _ in range(earlier_calls):
                self.assertEqual(self.attempt(call, 1, "DELETE", b"", agent), 204)
                self.put("a", b"between")
                self.first_signed[call] += timedelta(seconds=1)
            self.assertEqual((self.attempt(call, 2, "DELETE", b"", agent), self.read("a")), (503, b"between"))

    def test_known_bug_so_is_one_whose_first_try_was_lost(self):
        """When journal/bugs/keys-1.md is all fixed, remove the assertRaisesRegex."""
        call = uuid.uuid4().hex
        self.assertEqual(self.attempt(call, 1, "DELETE"), 204)
        self.put("a", b"between")
        self.first_signed[call] += timedelta(seconds=1)
        self.assertEqual(self.attempt(call, 2, "DELETE"), 204)
        keys = self.keys()
        with self.assertRaisesRegex(AssertionError, "not carried out", msg="keys-1 is gone"):
            self.assertNotIn("a", keys, "it was not carried out")

    def test_one_that_may_be_a_proxys_copy_of_a_try_is_neither_told_a_lie_nor_done_twice(self):
        for request, status in self.requests():
            call = uuid.uuid4().hex
            self.assertEqual([self.attempt(call, 1, *request) for _ in range(2)], [status] * 2)
            self.put("a", b"master")
            self.assertEqual([self.attempt(call, number, *request) for number in (1, 2)], [503] * 2)
            self.assertEqual(self.read("a"), b"master")

    def test_a_retry_that_is_signed_anew_gets_the_first_answer(self):
        for request, status in self.requests():
            call = uuid.uuid4().hex
            self.assertEqual(self.attempt(call, 1, *request), status)
            self.put("a", b"master")
            self.first_signed[call] += timedelta(seconds=1)
            self.assertEqual((self.attempt(call, 2, *request), self.read("a")), (status, b"master"))

    def test_a_try_whose_number_and_date_disagree_is_refused(self):
        call = uuid.uuid4().hex
        self.assertEqual(self.attempt(call, 2, "DELETE"), 204)
        self.put("a", b"master")
        for number, seconds in (1, 60), (3, -90):
            self.first_signed[call] += timedelta(seconds=seconds)
            self.assertEqual((self.attempt(call, number, "DELETE"), self.read("a")), (503, b"master"))

    def test_a_try_does_not_follow_a_retry_that_was_encrypted_anew(self):
        for master in b"longer master", b"final":
            self.assertEqual([self.signed(0, "PUT", it) for it in (b"try 2", master)], [200] * 2)
            self.assertEqual((self.signed(-30, "PUT", b"try 1"), self.read("a")), (503, master))

    def test_nor_does_one_that_comes_just_after_a_retry_with_its_own_signature(self):
        delete = Signed("DELETE", f"/{self.bucket}/a", sha256(b""), when=ahead(-10))
        self.assertEqual([delete.send()[0], delete.send()[0]], [204, 204])
        self.put("a", b"master")
        self.assertEqual((delete.send()[0], self.read("a")), (503, b"master"))

    def test_nor_after_a_master_that_another_machine_with_its_token_signed_in_that_second(self):
        when, path = ahead(-10), f"/{self.bucket}/a"
        delete, put = Signed("DELETE", path, sha256(b""), when=when), Signed("PUT", path, sha256(b"master"), when=when)
        self.assertEqual(delete.send()[0], 204)
        other = http.client.HTTPConnection(urlsplit(put.url).netloc, source_address=("127.0.0.2", 0))
        other.request("PUT", path, b"master", put.headers)
        is_confirmed = other.getresponse().status == 200
        other.close()
        delete.send()
        self.assertEqual(self.keys(), ["a"] * is_confirmed)

    def test_but_a_slow_clock_can_make_one_request_twice_in_a_second(self):
        when, began, statuses = ahead(-10), time.monotonic(), []
        for method, body in ("PUT", b"lock"), ("DELETE", b""), ("PUT", b"lock"):
            statuses.append(Signed(method, f"/{self.bucket}/a", sha256(body), when=when).send(body)[0])
        # On a busy machine the last is really late, and is then rightly refused.
        self.assertIn(statuses, [[200, 204, 200]] + [[200, 204, 503]] * (time.monotonic() - began > 2))

    def test_even_if_that_copies_what_another_has_just_written(self):
        self.put("source", b"master")
        when, began, copy = ahead(-10), time.monotonic(), {"x-amz-copy-source": f"{self.bucket}/source"}
        requests = ("PUT", copy), ("DELETE", {}), ("PUT", copy)
        statuses = [Signed(method, f"/{self.bucket}/a", sha256(b""), it, when).send()[0] for method, it in requests]
        self.assertIn(statuses, [[200, 204, 200]] + [[200, 204, 503]] * (time.monotonic() - began > 2))

    def test_and_is_told_that_a_bucket_exists_whoever_has_asked_for_it(self):
        create = lambda seconds: Signed("PUT", f"/{self.bucket}", sha256(b""), when=ahead(seconds)).send()[0]
        self.assertEqual([create(300), create(0)], [409, 409])

    def test_nor_one_that_has_other_metadata(self):
        put = lambda seconds, body: self.signed(seconds, "PUT", body, {"x-amz-meta-nonce": body.hex()})
        self.assertEqual([put(0, b"try 2"), self.signed(0, "PUT", b"longer master")], [200] * 2)
        self.assertEqual((put(-30, b"try 1"), self.read("a")), (503, b"longer master"))

    def test_nor_does_a_batch_delete_follow_a_retry_with_other_keys(self):
        def delete(seconds, keys):
            body = f"<Delete>{''.join(f'<Object><Key>{key}</Key></Object>' for key in keys)}</Delete>".encode()
            md5, when = base64.b64encode(hashlib.md5(body).digest()).decode(), ahead(seconds)
            return Signed("POST", f"/{self.bucket}?delete=", sha256(body), {"content-md5": md5}, when).send(body)[0]

        self.assertEqual(delete(0, "ac"), 200)
        self.put("a", b"master")
        self.assertEqual((delete(-30, "ab"), self.keys()), (503, ["a"]))

    def test_nor_does_a_parts_copy_follow_that_of_another_range(self):
        self.put("source", b"draftfinal")
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}

        def copy(seconds, range):
            source = {"x-amz-copy-source": f"{self.bucket}/source", "x-amz-copy-source-range": f"bytes={range}"}
            path = f"/{self.bucket}/a?partNumber=1&uploadId={upload['UploadId']}"
            return Signed("PUT", path, sha256(b""), source, ahead(seconds)).send()[0]

        self.assertEqual([copy(0, "0-4"), copy(0, "5-9"), copy(-30, "0-4")], [200, 200, 503])
        self.assertEqual(self.s3.list_parts(**upload)["Parts"][0]["ETag"], f'"{hashlib.md5(b"final").hexdigest()}"')

    def test_tries_with_no_number_take_effect_once(self):
        self.retry_a_delete({})

    def test_so_do_those_of_the_crt_which_are_all_the_first(self):
        self.retry_a_delete({"amz-sdk-request": "attempt=1", "user-agent": "Boto3/1.40 CRTS3NativeClient/0.1.x"})

    def test_a_copy_with_an_old_id_and_other_metadata_is_not_confirmed_unmade(self):
        self.put("source", b"master")
        call, copy = uuid.uuid4().hex, {"x-amz-copy-source": f"{self.bucket}/source", "x-amz-metadata-directive": "REPLACE"}
        self.assertEqual([self.attempt(call, 1, "PUT", b"", copy | {"x-amz-meta-reel": it}) for it in "12"], [200, 503])

    def test_a_refused_request_lets_no_late_one_pass(self):
        self.assertEqual(self.signed(0, "DELETE"), 204)
        self.put("a", b"master")
        self.assertEqual(self.signed(0, "DELETE", b"", {"if-match": '"0"'}), 412)
        self.assertEqual((self.signed(-30, "DELETE"), self.read("a")), (503, b"master"))

    def test_nor_does_a_copy_with_other_metadata(self):
        copy = {"x-amz-copy-source": f"{self.bucket}/source", "x-amz-metadata-directive": "REPLACE"}
        touch = lambda seconds, time: self.signed(seconds, "PUT", b"", copy | {"x-amz-meta-mtime": time})
        self.put("source", b"master")
        self.assertEqual([touch(0, "1"), touch(0, "2"), touch(-30, "1")], [200, 200, 503])

    def retry_a_delete(self, headers):
        """Each later one may as well be a new call with the same ID, so 204 has to be true of that."""
        now, sdk = datetime.now(timezone.utc), headers | {"amz-sdk-invocation-id": uuid.uuid4().hex}
        delete = lambda n: Signed("DELETE", f"/{self.bucket}/a", sha256(b""), when=now + timedelta(seconds=n)).send(b"", sdk)[0]
        self.assertEqual([delete(0), delete(1)], [204, 204])
        self.put("a", b"master")
        self.assertEqual(([delete(2), delete(3)], self.read("a")), ([503, 503], b"master"))

    def test_a_completion_does_not_follow_that_of_a_second_run(self):
        def completion(seconds):
            upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
            etag = self.s3.upload_part(**upload, PartNumber=1, Body=b"draft")["ETag"]
            body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()
            when = datetime.now(timezone.utc) + timedelta(seconds=seconds)
            return lambda: Signed("POST", f"/{self.bucket}/a?uploadId={upload['UploadId']}", sha256(body), when=when).send(body)[0]

        first, second = completion(-30), completion(0)
        self.assertEqual(second(), 200)
        self.put("a", b"master")
        self.assertEqual((first(), self.read("a")), (200, b"master"))

    def test_a_put_whose_body_trickles_does_not_follow_its_retry(self):
        first = Signed("PUT", f"/{self.bucket}/a", sha256(b"draft"))

        def body():
            yield b"dra"
            time.sleep(1)
            self.assertEqual(self.signed(0, "PUT", b"draft"), 200)
            self.put("a", b"master")
            time.sleep(3)
            yield b"ft"

        self.assertEqual((first.send(body(), {"content-length": "5"})[0], self.read("a")), (200, b"master"))

    def test_nor_does_a_copy_follow_a_retry_that_was_refused(self):
        copy = "PUT", b"", {"x-amz-copy-source": f"{self.bucket}/source"}
        self.assertEqual(self.signed(0, *copy), 404)
        self.put("a", b"master")
        self.put("source", b"draft")
        self.assertEqual((self.signed(-30, *copy), self.read("a")), (503, b"master"))

    def test_a_try_does_not_follow_its_retry_under_another_id(self):
        for request, status in self.requests():
            first, retry = uuid.uuid4().hex, uuid.uuid4().hex
            self.first_signed[first] = datetime.now(timezone.utc) - timedelta(seconds=30)
            self.assertEqual(self.attempt(retry, 1, *request), status)
            self.put("a", b"master")
            self.assertEqual((self.attempt(first, 1, *request), self.read("a")), (503, b"master"))

    def test_a_copy_does_not_follow_its_retry_from_a_newer_source(self):
        """The retry has the first try's signature, as urllib3's do."""
        self.put("source", b"master")
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        path, source = f"/{self.bucket}/a", {"x-amz-copy-source": f"{self.bucket}/source"}
        part = f"{path}?partNumber=1&uploadId={upload['UploadId']}"
        copies = [Signed("PUT", it, sha256(b""), source) for it in (path, part)]
        self.assertEqual([copy.send()[0] for copy in copies], [200, 200])
        parts = self.s3.list_parts(**upload)["Parts"]
        self.put("source", b"draft")
        time.sleep(4)
        self.assertEqual([copy.send()[0] for copy in copies], [503, 503])
        self.assertEqual((self.read("a"), self.s3.list_parts(**upload)["Parts"]), (b"master", parts))

    def test_a_retry_does_not_fail_the_condition_that_its_first_try_made_false(self):
        call, absent = uuid.uuid4().hex, {"if-none-match": "*"}
        self.assertEqual([self.attempt(call, n, "PUT", b"x", absent) for n in (1, 2)], [200, 200])

    def test_an_earlier_try_does_not_succeed_after_its_retry_was_refused(self):
        call, absent = uuid.uuid4().hex, {"if-none-match": "*"}
        self.put("a", b"master")
        self.assertEqual(self.attempt(call, 2, "PUT", b"x", absent), 412)
        self.s3.delete_object(**self.at("a"))
        self.assertEqual(self.attempt(call, 1, "PUT", b"x", absent), 503)
        self.assertEqual(self.keys(), [])

    def test_a_copy_whose_source_has_changed_between_its_tries_is_as_its_client_was_told(self):
        refused, moved = uuid.uuid4().hex, uuid.uuid4().hex
        copy = "PUT", b"", {"x-amz-copy-source": f"{self.bucket}/source"}
        self.put("a", b"master")
        self.assertEqual(self.attempt(refused, 2, *copy), 404)
        self.put("source", b"draft")
        self.assertEqual((self.attempt(refused, 1, *copy), self.read("a")), (503, b"master"))
        self.assertEqual(self.attempt(moved, 1, *copy), 200)
        self.s3.delete_object(**self.at("source"))
        self.assertEqual((self.attempt(moved, 2, *copy), self.read("a")), (200, b"draft"))

    def test_a_part_is_not_replaced_by_an_earlier_try_of_the_one_before(self):
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        path, call = f"/{self.bucket}/a?partNumber=1&uploadId={upload['UploadId']}", uuid.uuid4().hex
        now, sdk = datetime.now(timezone.utc), lambda n: {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={n}"}
        send = lambda n: Signed("PUT", path, sha256(b"draft"), when=now + timedelta(seconds=n)).send(b"draft", sdk(n))[0]
        self.assertEqual(send(2), 200)
        etag = self.s3.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]
        for number, status in (1, 503), (2, 503), (3, 200):
            self.assertEqual(send(number), status)
            self.assertEqual(self.s3.list_parts(**upload)["Parts"][0]["ETag"], etag)

    def test_nor_by_one_with_no_number(self):
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        path, sdk = f"/{self.bucket}/a?partNumber=1&uploadId={upload['UploadId']}", {"amz-sdk-invocation-id": uuid.uuid4().hex}
        tries = [Signed("PUT", path, sha256(b"draft"), when=ahead(seconds)) for seconds in (-1, 0, 1)]
        self.assertEqual(tries[1].send(b"draft", sdk)[0], 200)
        etag = self.s3.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]
        self.assertEqual([it.send(b"draft", sdk)[0] for it in tries], [503] * 3)
        self.assertEqual(self.s3.list_parts(**upload)["Parts"][0]["ETag"], etag)

    def signed(self, seconds, method, body=b"", headers={}, key=S3):
        """With no invocation ID, by a clock that is so far ahead."""
        return Signed(method, f"/{self.bucket}/a", sha256(body), headers, ahead(seconds), key).send(body)[0]

    def retried(self, *request, **more):
        """A slow clock is asked to try again if another has just edited the key. An SDK gives up after three tries."""
        statuses = (self.signed(*request, **more) for _ in range(3))
        return next((it for it in statuses if it != 503), 503)

    def test_a_call_that_was_never_answered_replaces_no_later_master(self):
        for request, _ in self.requests():
            self.put("a", master := os.urandom(8))
            self.assertEqual((self.signed(-300, *request, key=new_key()), self.read("a")), (503, master))

    def test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock(self):
        keys = {clock: new_key() for clock in (300, 0, -300)}
        for request, status in self.requests():
            for clock, key in keys.items():
                self.assertEqual(self.retried(clock, *request, key=key), status)
                self.assertEqual(self.signed(clock, "PUT", master := os.urandom(8), key=key), 200)
                for held_up in 60, 4:
                    self.assertEqual((self.signed(clock - held_up, *request, key=key), self.read("a")), (503, master))

    def test_of_two_clocks_with_one_token_the_slower_is_refused_only_until_it_has_caught_up(self):
        now = datetime.now(timezone.utc)
        put = lambda n, body: Signed("PUT", f"/{self.bucket}/a", sha256(body), when=now + timedelta(seconds=n)).send(body)[0]
        self.assertEqual([put(300, b"fast"), put(0, b"slow"), put(290, b"slow"), put(301, b"slow")], [200, 503, 503, 200])
        self.assertEqual(self.read("a"), b"slow")

    def test_nor_after_an_upload_that_was_signed_before_it_and_has_ended_since(self):
        now, path = datetime.now(timezone.utc), f"/{self.bucket}/a"
        slow = Signed("PUT", path, sha256(b"master"), when=now)

        def body():
            yield b"mas"
            self.assertEqual(self.signed(11, "DELETE"), 204)
            yield b"ter"

        self.assertEqual(slow.send(body(), {"content-length": "6"})[0], 200)
        self.assertEqual((self.signed(1, "DELETE"), self.read("a")), (503, b"master"))

    def test_a_slow_clock_with_no_id_writes_what_others_have_written(self):
        self.assertEqual(self.signed(800, "PUT", b"fast", key=new_key()), 200)
        self.assertEqual(self.signed(800, "PUT", b"faster"), 200)
        self.assertEqual((self.retried(-300, "PUT", b"slow"), self.read("a")), (200, b"slow"))
        self.put("a", b"right")
        self.assertEqual((self.retried(-300, "DELETE"), self.keys()), (204, []))
        # The same request as another's, where it undoes nothing.
        self.assertEqual([self.signed(clock, "PUT", b"same") for clock in (0, -300, -300)], [200] * 3)

    def test_a_slow_clock_costs_no_copy_of_a_new_source_and_no_write_of_its_own_key(self):
        when = datetime.now(timezone.utc) - timedelta(seconds=300)
        self.put("a", b"new")
        copy = {"x-amz-copy-source": f"{self.bucket}/a"}
        self.assertEqual(Signed("PUT", f"/{self.bucket}/b", sha256(b""), copy, when).send()[0], 200)
        delete = Signed("DELETE", f"/{self.bucket}/b", sha256(b""), when=when)
        self.assertEqual(delete.send(b"", {"amz-sdk-invocation-id": uuid.uuid4().hex})[0], 204)

    def test_a_success_is_not_given_again_for_other_bytes(self):
        call = uuid.uuid4().hex
        for number, body in enumerate([b"one", b"two"], 1):
            self.assertEqual(self.attempt(call, number, "PUT", body), 200)
            self.assertEqual(self.read("a"), body)
        self.assertEqual(self.attempt(call, 3, "PUT", b"two", {"x-amz-meta-reel": "7"}), 200)
        self.assertEqual(self.other.head_object(**self.at("a"))["Metadata"], {"reel": "7"})

    def test_no_writer_of_a_busy_key_starves(self):
        self.put("source", b"x")
        copy = lambda n: (self.s3, self.other)[n % 2].copy_object(**self.at("a"), CopySource=self.at("source"))
        with ThreadPoolExecutor(20) as pool:
            list(pool.map(copy, range(100)))


class OverlappingUploads(Case):
    def begin(self, body=None):
        """Gives the completion of an upload of these bytes, or of a copy of `source`."""
        upload = {**self.at("a"), "UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        if body:
            part = self.s3.upload_part(**upload, PartNumber=1, Body=body)
        else:
            part = self.s3.upload_part_copy(**upload, PartNumber=1, CopySource=self.at("source"))["CopyPartResult"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        return lambda: self.other.complete_multipart_upload(**upload, MultipartUpload=parts)["ETag"]

    def touch(self):
        self.s3.copy_object(**self.at("a"), CopySource=self.at("a"), MetadataDirective="REPLACE")

    def test_one_that_began_first_replaces_no_newer_master(self):
        for write in lambda body: self.put("a", body), lambda body: self.begin(body)():
            first, second, master = self.begin(b"draft"), self.begin(b"cut"), os.urandom(5)
            write(master)
            etag = first()
            self.assertEqual((self.read("a"), first()), (master, etag))
            self.touch()
            second()
            self.assertEqual(self.read("a"), master)

    def test_it_is_refused_if_that_had_a_condition(self):
        complete = self.begin(b"draft")
        self.put("a", b"master", IfNoneMatch="*")
        self.refused("InvalidRequest", complete)
        self.touch()
        self.refused("InvalidRequest", complete)
        self.assertEqual(self.read("a"), b"master")

    def test_however_soon_that_follows_through_another_coordinator(self):
        for first, second in [(self.s3, self.other), (self.other, self.s3)] * 5:
            upload = {**self.at("a"), "UploadId": first.create_multipart_upload(**self.at("a"))["UploadId"]}
            second.put_object(**self.at("a"), Body=(master := os.urandom(5)))
            parts = [{"PartNumber": 1, "ETag": first.upload_part(**upload, PartNumber=1, Body=b"draft")["ETag"]}]
            first.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
            self.assertEqual(self.read("a"), master)

    def test_a_repeated_completion_keeps_its_answer(self):
        complete = self.begin(b"draft")
        etag = complete()
        self.put("a", b"master")
        self.assertEqual((complete(), self.read("a")), (etag, b"master"))

    def test_or_was_a_copy(self):
        copy = lambda: self.s3.copy_object(**self.at("a"), CopySource=self.at("source"))
        self.put("source", b"master")
        # The second copy finds the key with the same bytes.
        for meanwhile in copy, copy, lambda: self.begin()():
            complete = self.begin(b"draft")
            meanwhile()
            self.refused("InvalidRequest", complete)
            self.assertEqual(self.read("a"), b"master")

    def test_it_replaces_new_metadata_its_own_bytes_and_a_deletion(self):
        for meanwhile in (
            self.touch,
            lambda: self.put("a", b"master"),
            lambda: (self.put("a", b"draft"), self.s3.delete_object(**self.at("a"))),
        ):
            self.put("a", b"old")
            complete = self.begin(b"master")
            meanwhile()
            complete()
            self.assertEqual(self.read("a"), b"master")

    def test_it_replaces_an_upload_that_began_before_it_and_has_ended_since(self):
        first, second = self.begin(b"draft"), self.begin(b"master")
        first()
        second()
        self.assertEqual(self.read("a"), b"master")

    def test_and_a_put_that_did(self):
        completions = []

        def body():
            yield b"dr"
            time.sleep(2)
            completions.append(self.begin(b"master"))
            yield b"aft"

        put = Signed("PUT", f"/{self.bucket}/a", sha256(b"draft"))
        self.assertEqual(put.send(body(), {"content-length": "5"})[0], 200)
        completions[0]()
        self.assertEqual(self.read("a"), b"master")


class Dates(Case):
    def date(self, key):
        return self.other.head_object(**self.at(key))["LastModified"]

    def begin(self, key):
        upload = self.at(key) | {"UploadId": self.s3.create_multipart_upload(**self.at(key))["UploadId"]}
        part = self.s3.upload_part(**upload, PartNumber=1, Body=b"slow")
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        return lambda: self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)

    def test_an_upload_is_dated_by_its_beginning_but_never_before_the_keys_last_value(self):
        keys = "new", "replaced", "deleted"
        self.put("replaced", b"quick")
        completions = [self.begin(key) for key in keys]
        time.sleep(1.1)
        self.put("deleted", b"quick")
        # A put would pass that key's completion, and a copy of another key would refuse it.
        self.s3.copy_object(**self.at("replaced"), CopySource=self.at("replaced"), MetadataDirective="REPLACE")
        dates = {key: self.date(key) for key in keys[1:]}
        self.s3.delete_object(**self.at("deleted"))
        for complete in completions:
            complete()
        self.assertLess(self.date("new"), dates["replaced"])
        for key, known in dates.items():
            self.assertEqual(self.date(key), known)
            self.assertEqual(self.read(key, IfModifiedSince=known), b"slow")
            self.refused("PreconditionFailed", self.read, key, IfUnmodifiedSince=known)
            if_range = {"range": "bytes=2-", "if-range": known.strftime("%a, %d %b %Y %T GMT")}
            self.assertEqual(Signed("GET", f"/{self.bucket}/{key}", sha256(b""), if_range).send()[0], 200)

    def test_a_completion_gets_the_same_answer_after_other_writes_of_its_key(self):
        complete = self.begin("a")
        etag = complete()["ETag"]
        self.put("a", b"master")
        self.assertEqual((complete()["ETag"], self.read("a")), (etag, b"master"))
        self.s3.delete_object(**self.at("a"))
        self.assertEqual((complete()["ETag"], self.keys()), (etag, []))

    def test_a_put_is_dated_by_its_signature_only_if_a_proxy_may_have_buffered_it(self):
        now = datetime.now(timezone.utc).replace(microsecond=0)
        when = now - timedelta(seconds=30)
        for key, body in ("large", bytes(5_000_000)), ("small", b"x"):
            self.assertEqual(Signed("PUT", f"/{self.bucket}/{key}", sha256(body), when=when).send(body)[0], 200)
        self.assertEqual(self.date("large"), when)
        self.assertGreaterEqual(self.date("small"), now)

    def test_other_metadata_is_another_value(self):
        complete = self.begin("a")
        self.put("a", b"slow", ContentType="video/mp4")
        known = self.date("a")
        complete()
        self.assertEqual(self.read("a", IfModifiedSince=known), b"slow")

    def test_dates_do_not_run_into_the_future(self):
        for _ in range(10):
            self.put("a", os.urandom(8))
        self.assertLessEqual(self.date("a").timestamp(), time.time())
