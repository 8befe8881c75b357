"""Tries that come late or twice, in the cases that every_pair.py has no room for."""

import itertools
import json
import os
import re
import subprocess
import tempfile
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from http.client import IncompleteRead
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from every_pair import DRAFT, OLD, Key, answered, api, exchange, make_bucket, must, numbered, s3, tagging, versioning
from every_pair import since as stamp_of_now
from relay import relay
from rig import CLUSTER, Signed, sha256, shardtide


def ago(seconds):
    return datetime.now(UTC) - timedelta(seconds=seconds)


def since():
    """A request with this header is as one that has been held up from now on."""
    stamp = stamp_of_now()
    time.sleep(0.01)
    return stamp


def read(path):
    answer = answered(s3("GET", path))
    return answer.text if answer.status == 200 else answer.status


def with_a_late_try(request):
    """Gives its answer, and a function that sends it again over 2 s later, with the same signature."""
    dates = []

    def send_again():
        time.sleep(3)
        return request(dates[-1])

    return must(lambda: dates.append(ago(0)) or request(dates[-1])), send_again


def adder():
    token = shardtide("token", "create", uuid.uuid4().hex, "--role=add")["token"]
    key = shardtide("token", "s3", SHARDTIDE_TOKEN=token)
    return lambda path, body: Signed("PUT", path, sha256(body), key=key).send(body)[0]


@contextmanager
def all_the_while(work, clients=4):
    done = threading.Event()

    def repeat():
        while not done.is_set():
            work()

    with ThreadPoolExecutor(clients) as pool:
        running = [pool.submit(repeat) for _ in range(clients)]
        try:
            yield
        finally:
            done.set()
        for it in running:
            it.result()


class Copies(unittest.TestCase):
    def test_a_change_of_metadata_keeps_the_tags_that_are_set_meanwhile(self):
        bucket = make_bucket()
        with ThreadPoolExecutor(2) as pool:
            for key in [Key(bucket) for _ in range(30)]:
                list(pool.map(must, [key.change_metadata("2"), key.tag("keep")]))
                self.assertIn("keep", read(f"{key.path}?tagging="))

    def test_a_copys_retry_names_the_version_that_was_copied(self):
        source, call = Key(make_bucket("versioned")), uuid.uuid4().hex
        copy = Key(source.bucket).copy("1", source.path)
        for number, edit in enumerate([source.put, source.delete, source.put], 1):
            self.assertEqual(copy(None, numbered(call, number)).headers["x-amz-copy-source-version-id"], source.version)
            must(edit("master"))

    def test_a_busy_source_can_be_copied(self):
        source = Key(make_bucket())
        with all_the_while(lambda: source.put(uuid.uuid4().hex)()):
            for _ in range(5):
                must(Key(source.bucket).copy("1", source.path))


class Settings(unittest.TestCase):
    def test_no_try_sets_a_buckets_configuration_again(self):
        rule = "<Rule><Status>Enabled</Status><Filter/><NoncurrentVersionExpiration><NoncurrentDays>{}</NoncurrentDays></NoncurrentVersionExpiration></Rule>"
        lock = "<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>{}</Days></DefaultRetention></Rule>"
        cors = "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>http://a{}</AllowedOrigin></CORSRule>"
        for what, xml, values in [
            ("versioning", "<VersioningConfiguration><Status>{}</Status></VersioningConfiguration>", ("Suspended", "Enabled")),
            ("lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>", (1, 365)),
            ("object-lock", f"<ObjectLockConfiguration>{lock}</ObjectLockConfiguration>", (999, 365)),
            ("cors", f"<CORSConfiguration>{cors}</CORSConfiguration>", (1, 365)),
            ("tagging", tagging("{}"), ("ada", "bob")),
        ]:
            path, call = f"/{make_bucket('locked' if 'lock' in what else 'versioned')}?{what}=", uuid.uuid4().hex
            first, second = (s3("PUT", path, xml.format(it)) for it in values)
            self.assertLess(first(None, numbered(call, 1)).status, 300)
            must(second)
            self.assertLess(first(None, numbered(call, 2)).status, 300)
            self.assertIn(str(values[1]), read(path))

    def test_no_try_makes_a_deleted_bucket_again(self):
        for has_lock in "true", "false":
            path, call = f"/{uuid.uuid4().hex}", uuid.uuid4().hex
            make = s3("PUT", path, headers={"x-amz-bucket-object-lock-enabled": has_lock})
            self.assertEqual(make(None, numbered(call, 1)).status, 200)
            must(s3("DELETE", path))
            self.assertEqual([make(None, numbered(call, 2)).status, make(ago(30)).status, read(path)], [200, 503, 404])

    def test_a_held_up_deletion_of_a_bucket_passes_no_later_setting(self):
        must(s3("PUT", path := f"/{uuid.uuid4().hex}"))
        stamp = since()
        must(s3("PUT", f"{path}?tagging=", tagging("keep")))
        self.assertEqual(s3("DELETE", path)(None, stamp).status, 503)


class Refusals(unittest.TestCase):
    def test_a_put_that_found_no_bucket_replaces_no_later_master(self):
        for has_id in True, False:
            bucket, call, now = uuid.uuid4().hex, uuid.uuid4().hex, ago(0)
            draft = s3("PUT", path := f"/{bucket}/cut", DRAFT)
            self.assertEqual(draft(now, numbered(call, 2) if has_id else {}).status, 404)
            must(s3("PUT", f"/{bucket}"))
            must(s3("PUT", path, "the master"))
            first = draft(now, numbered(call, 1)) if has_id else draft(ago(30))
            self.assertEqual((first.status, read(path)), (503, "the master"))

    def test_a_parts_copy_that_found_no_source_replaces_no_later_part(self):
        key = Key(make_bucket())
        upload = re.search("<UploadId>(.*)</UploadId>", must(s3("POST", f"{key.path}?uploads=")).text)[1]
        part, source = f"{key.path}?partNumber=1&uploadId={upload}", f"/{key.bucket}/later"
        copy = s3("PUT", part, b"", {"x-amz-copy-source": source})
        self.assertEqual(copy().status, 404)
        must(s3("PUT", source, DRAFT))
        etag = must(s3("PUT", part, "master")).headers["etag"].strip('"')
        # An answer that has begun early ends short.
        with suppress(IncompleteRead):
            copy(ago(30))
        self.assertIn(etag, read(f"{key.path}?uploadId={upload}"))

    def test_a_proxys_copy_of_a_refused_request_changes_nothing(self):
        bucket = make_bucket("locked")
        for edit in Key.retain, Key.tag, Key.change_metadata, Key.put_if_match:
            key, sdk, now = Key(bucket), numbered(uuid.uuid4().hex, 1), ago(0)
            must(key.delete(""))
            self.assertEqual(edit(key, "a")(now, sdk).status, 404)
            must(s3("PUT", key.path, OLD))
            before = key.state()
            self.assertEqual((edit(key, "a")(now, sdk).status, key.state()), (503, before))

    def test_a_proxys_copy_of_a_conditional_write_is_not_told_that_it_failed(self):
        bucket = make_bucket()
        for edit in Key.put_if_match, Key.put_if_absent, Key.copy_if_absent:
            key, sdk, now = Key(bucket), numbered(uuid.uuid4().hex, 1), ago(0)
            if edit != Key.put_if_match:
                must(key.delete(""))
            self.assertEqual([edit(key, "a")(now, sdk).status for _ in range(2)], [200, 503])

    def test_forked_workers_that_lose_a_lock_are_told_so(self):
        path, sdk, now = f"/{make_bucket()}/lock", numbered(uuid.uuid4().hex, 1), ago(0)
        take = lambda n: s3("PUT", path, "x" * n, {"if-none-match": "*"})(now, sdk).status
        self.assertEqual([take(n) for n in (1, 2, 3)], [200, 412, 412])

    def test_a_poll_is_taken_for_the_retry_only_of_a_write_with_its_condition(self):
        key = Key(make_bucket())
        self.assertEqual(key.put_if_absent("a")().status, 412)
        self.assertEqual(key.put_if_match("b")(ago(30)).status, 200)
        key = Key(key.bucket)
        self.assertEqual(key.put_if_absent("a")().status, 412)
        must(key.delete(""))
        self.assertEqual(key.put_if_absent("a")(ago(30)).status, 503)

    def test_a_removal_that_a_hold_refused_does_not_follow_its_lifting(self):
        key = Key(make_bucket("locked"))
        must(key.hold("on"))
        self.assertEqual(key.remove_version("")().status, 403)
        must(key.hold("first"))
        self.assertEqual((key.remove_version("")(ago(30)).status, read(key.path)), (503, OLD.decode()))

    def test_an_escape_that_is_not_utf_8_names_no_other_key(self):
        key = Key(make_bucket())
        requests = api("DELETE", f"{key.object}?key=caf%E9"), s3("GET", f"/{key.bucket}?prefix=caf%E9"), s3("PUT", key.path, b"", {"x-amz-tagging": "a=%E9"})
        self.assertEqual([it().status for it in requests], [400] * 3)

    def test_a_refused_put_overtakes_no_other_tokens_edit(self):
        key, put = Key(make_bucket()), adder()
        stamp = since()
        self.assertEqual([put(key.path, it) for it in (DRAFT, OLD.upper())], [403, 403])
        self.assertEqual(key.put("master")(None, stamp).status, 200)


class Excused(unittest.TestCase):
    def test_a_late_try_gets_its_retrys_version_and_makes_none(self):
        bucket = make_bucket("versioned")
        for edit in Key.put, Key.copy, Key.delete:
            key = Key(bucket)
            answer, send_again = with_a_late_try(edit(key, "new"))
            version, before = answer.headers["x-amz-version-id"], key.state()
            self.assertEqual((send_again().headers["x-amz-version-id"], key.state()), (version, before))

    def test_one_with_another_signature_gets_no_version_and_makes_none(self):
        for status, edit in itertools.product(("Enabled", "Suspended"), (Key.put, Key.copy, Key.delete)):
            key = Key(make_bucket("versioned"))
            must(edit(key, "new"))
            must(versioning(key.bucket, status))
            before = key.state()
            self.assertEqual((edit(key, "new")(ago(30)).status, key.state()), (503, before))

    def test_two_calls_do_not_share_a_version(self):
        key = Key(make_bucket("versioned"))
        for edit in key.put("new"), key.copy("1"), key.delete(""):
            others, call = must(edit).headers["x-amz-version-id"], uuid.uuid4().hex
            first, second = (edit(ago(30), numbered(call, number)) for number in (1, 2))
            self.assertEqual((first.status, second.status < 300), (503, True))
            self.assertNotEqual(second.headers["x-amz-version-id"], others)

    def test_no_older_upload_completes_over_a_put_that_found_its_bytes_there(self):
        for put in adder(), lambda path, body: s3("PUT", path, body)(ago(30)).status:
            key = Key(make_bucket())
            older = key.complete("draft")
            self.assertEqual((put(key.path, OLD), answered(older).status), (200, 400))

    def test_a_late_try_does_not_drop_the_null_version(self):
        key = Key(make_bucket())
        must(versioning(key.bucket, "Enabled"))
        _, send_again = with_a_late_try(key.put("new"))
        must(versioning(key.bucket, "Suspended"))
        self.assertEqual((send_again().status, read(f"{key.path}?versionId=null")), (200, OLD.decode()))

    def test_it_is_not_confirmed_without_the_lock_that_it_would_get(self):
        key = Key(make_bucket("locked"))
        _, send_again = with_a_late_try(key.put("new"))
        rule = "<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
        must(s3("PUT", f"/{key.bucket}?object-lock=", f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}</ObjectLockConfiguration>"))
        self.assertEqual(send_again().status, 503)
        _, send_again = with_a_late_try(key.put("new"))
        self.assertEqual(send_again().status, 200)

    def test_the_sdk_for_php_marks_its_tries_in_its_own_way(self):
        key, call = Key(make_bucket()), uuid.uuid4().hex
        delete = lambda retries: key.delete("")(None, {"aws-sdk-invocation-id": call, "aws-sdk-retry": f"{retries}/0"}).status
        self.assertEqual(delete(0), 204)
        must(key.put("master"))
        self.assertEqual((delete(1), read(key.path)), (204, "master"))


class Saved(unittest.TestCase):
    def test_a_held_up_removal_spares_the_version_that_a_later_put_was_given(self):
        key, put = Key(make_bucket("versioned")), adder()
        stamp = since()
        self.assertEqual((put(key.path, OLD), key.remove_version("")(None, stamp).status), (200, 503))

    def test_a_held_up_delete_spares_what_a_412_has_called_saved_and_an_abort_a_later_part(self):
        key = Key(make_bucket("versioned"))
        upload = re.search("<UploadId>(.*)</UploadId>", must(s3("POST", f"{key.path}?uploads=")).text)[1]
        stamp = since()
        self.assertEqual(key.put_if_absent(OLD)().status, 412)
        must(s3("PUT", f"{key.path}?partNumber=1&uploadId={upload}", "part"))
        # A stamp begins with the seconds of the ledger's clock.
        while int(since()["shardtide-since"][:8], 16) < int(stamp["shardtide-since"][:8], 16) + 5:
            time.sleep(0.2)
        held_up = key.delete(""), key.remove_version(""), s3("DELETE", f"{key.path}?uploadId={upload}")
        self.assertEqual([it(None, stamp).status for it in held_up], [503] * 3)

    def test_those_who_poll_a_lock_file_do_not_starve_its_delete(self):
        key = Key(make_bucket())
        with all_the_while(lambda: key.put_if_absent("mine")(None, numbered(uuid.uuid4().hex, 1)), 8):
            for _ in range(10):
                must(key.delete(""))
                must(lambda: key.api_delete("")(None, since()))

    def test_removals_of_one_keys_versions_do_not_refuse_each_other(self):
        key = Key(make_bucket("versioned"))
        versions = [key.version, *(must(key.put("x" * n)).headers["x-amz-version-id"] for n in range(20))]
        stamp = since()
        remove = lambda it, age=0: s3("DELETE", f"{key.path}?versionId={it}")(ago(age), stamp).status
        with ThreadPoolExecutor(8) as pool:
            self.assertEqual(set(pool.map(remove, versions * 2)), {204})
        self.assertEqual((remove(key.version, 30), json.loads(key.state()[0])["versions"]), (204, []))

    def test_a_batch_is_not_overtaken_by_itself(self):
        key = Key(make_bucket())
        versions = [*(uuid.uuid4().hex for _ in range(100)), "null"]
        objects = "".join(f"<Object><Key>{key.key}</Key><VersionId>{it}</VersionId></Object>" for it in versions)
        answer = s3("POST", f"/{key.bucket}?delete=", f"<Delete>{objects}</Delete>")(None, since())
        self.assertEqual((answer.text.count("<Deleted>"), read(key.path)), (101, 404))

    def test_nor_is_one_that_names_a_key_in_each_hundred_unless_another_has_edited_it(self):
        for is_edited in False, True:
            key = Key(make_bucket())
            versions = [("other", "null"), *((key.key, uuid.uuid4().hex) for _ in range(99)), ("other", "null"), (key.key, "null")]
            objects = "".join(f"<Object><Key>{name}</Key><VersionId>{it}</VersionId></Object>" for name, it in versions)
            stamp = since()
            if is_edited:
                must(key.put("master"))
            answer = s3("POST", f"/{key.bucket}?delete=", f"<Delete>{objects}</Delete>")(None, stamp)
            self.assertEqual((answer.text.count("<Deleted>"), read(key.path)), (100, "master") if is_edited else (102, 404))


class Tags(unittest.TestCase):
    def test_no_try_of_a_put_passes_later_tags_or_locks(self):
        bucket = make_bucket("locked")
        for edit in Key.tag, Key.hold, Key.retain:
            key, call = Key(bucket), uuid.uuid4().hex
            stamp = since()
            must(edit(key, "keep"))
            self.assertEqual(key.api_put("")(None, stamp | numbered(call, 3)).status, 503)

    def test_tags_that_change_all_the_time_starve_no_put_or_delete_and_none_is_passed(self):
        for edit in Key.api_put, Key.api_delete:
            key = Key(make_bucket())
            self.assertEqual(self.edit_among_tags(key, edit(key, "")), 0)

    def edit_among_tags(self, key, edit):
        """How many changes of tags began and ended while the try that succeeded was held up."""
        tagged, passed, call = [], [], uuid.uuid4().hex

        def tag():
            began = time.monotonic()
            if key.tag(uuid.uuid4().hex)().status == 200:
                tagged.append(began)

        def from_afar():
            stamp, now = since(), time.monotonic()
            time.sleep(0.5)
            passed.append(sum(it > now for it in tagged))
            return edit(None, stamp | numbered(call, len(passed)))

        with all_the_while(tag, 1):
            must(from_afar)
        return passed[-1]


class Commands(unittest.TestCase):
    def test_a_proxys_copy_of_a_command_gets_the_first_answer(self):
        key = Key(make_bucket())
        must(key.put("draft"))

        def twice(method, _path, _body, forward):
            if method == "POST":
                forward()
                must(key.put("master"))
            return forward()

        command = ["shardtide", "undelete", f"s3:/{key.path}", "--yes", "--endpoint", relay(CLUSTER, twice)]
        self.assertIn("Brought back 1 object", subprocess.check_output(command, text=True))
        self.assertEqual(read(key.path), "master")


class PutTo(unittest.TestCase):
    def setUp(self):
        self.key, folder = Key(make_bucket()), tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.file = Path(folder.name, "cut.mov")

    def put(self, *flags, key=None):
        command = ["shardtide", "put", self.file, "--to", f"s3://{self.key.bucket}/{key or self.key.key}", *flags]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    def put_with(self, last_step, *flags, last=("POST",)):
        """`last_step` takes the first try of the request that makes the object, and gives its answer or None."""
        steps = [last_step]

        class Proxy(BaseHTTPRequestHandler):
            def relay(self):
                body = self.rfile.read(int(self.headers["content-length"] or 0))
                send = lambda: exchange(CLUSTER["gateways"][0] + self.path, self.command, body, dict(self.headers))
                if answer := steps.pop()(send) if self.command in last and "/object" in self.path and steps else send():
                    self.send_response_only(answer.status)
                    for header in answer.headers.items():
                        self.send_header(*header)
                    self.end_headers()
                    self.wfile.write(answer.text.encode())

            do_GET = do_PUT = do_POST = relay

        with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
            threading.Thread(target=proxy.serve_forever, daemon=True).start()
            done = self.put("--endpoint", f"http://127.0.0.1:{proxy.server_port}", *flags)
            proxy.shutdown()
        self.assertEqual(steps, [], done.stderr)
        return done

    def test_a_held_up_delete_spares_a_file_that_was_skipped(self):
        self.file.write_text("master")
        self.assertEqual(self.put().returncode, 0)
        removal, stamp = self.key.api_remove_version(""), since()
        self.assertEqual(self.put().returncode, 0)
        self.assertEqual([it(None, stamp).status for it in (self.key.delete(""), removal)], [503, 503])

    def test_an_older_upload_does_not_complete_over_it(self):
        for size, is_known in (100_000, True), (25_000_000, False):
            older = self.key.complete("draft")
            self.file.write_bytes(os.urandom(size))
            self.assertFalse(is_known and self.put(key="elsewhere").returncode)
            self.assertEqual((self.put().returncode, answered(older).status), (0, 200))
            self.assertEqual(answered(s3("HEAD", self.key.path)).headers["content-length"], str(size))

    def test_one_that_is_overtaken_goes_before_the_later_write(self):
        for size, known_as in itertools.product((100_000, 25_000_000), (None, "elsewhere", self.key.key)):
            self.file.write_bytes(os.urandom(size))
            self.assertFalse(known_as and self.put(key=known_as).returncode)
            os.utime(self.file, (1e9, 1e9))
            done = self.put_with(lambda send: must(self.key.put("master")) and send(), last=("PUT", "POST"))
            self.assertEqual((done.returncode, read(self.key.path)), (0, "master"), (size, known_as, done.stderr))

    def put_if_current(self, body):
        return must(s3("PUT", self.key.path, body, {"if-match": must(s3("HEAD", self.key.path)).headers["etag"]}))

    def test_if_that_had_a_condition_it_fails_and_can_be_run_again(self):
        self.file.write_bytes(os.urandom(25_000_000))
        done = self.put_with(lambda send: self.put_if_current("master") and send())
        self.assertEqual((done.returncode, read(self.key.path)), (1, "master"))
        self.assertIn("began later", done.stderr)
        self.assertEqual(self.put().returncode, 0)

    def test_no_older_upload_completes_over_a_file_that_it_found_saved(self):
        self.file.write_bytes(OLD)
        for what, status in ("dated", 200), ("skipped", 400):
            older = self.key.complete("draft")
            self.assertEqual((self.put().returncode, answered(older).status, read(self.key.path)), (0, status, OLD.decode()), what)

    def test_one_of_known_bytes_that_is_overtaken_fails_too(self):
        for known_as in "elsewhere", self.key.key:
            self.file.write_bytes(os.urandom(25_000_000))
            self.assertEqual(self.put(key=known_as).returncode, 0)
            os.utime(self.file, (1e9, 1e9))
            done = self.put_with(lambda send: self.put_if_current("master") and send())
            self.assertEqual((done.returncode, "began later" in done.stderr), (1, True), done.stderr)
            self.assertEqual((read(self.key.path), self.put().returncode), ("master", 0))

    def test_one_that_is_resumed_begins_anew(self):
        self.file.write_bytes(os.urandom(25_000_000))
        blob = subprocess.check_output(["b3sum", "--no-names", self.file], text=True).strip()
        must(api("PUT", f"/v1/uploads/{blob}/parts/1", b"of an earlier run"))
        must(self.key.put("between"))
        self.assertEqual(self.put().returncode, 0)

    def test_one_whose_answer_is_lost_takes_effect_once(self):
        for edit, left in (self.key.put, "master"), (self.key.delete, 404):
            self.file.write_bytes(os.urandom(25_000_000))
            done = self.put_with(lambda send, edit=edit: must(send) and must(edit("master")) and None)
            self.assertEqual((done.returncode, read(self.key.path)), (0, left), done.stderr)

    def test_a_retry_that_has_to_send_the_bytes_takes_effect_once(self):
        """The blob leaves the token's scope, so only the first try can name it."""
        token = shardtide("token", "create", uuid.uuid4().hex, "--scope", self.key.bucket)["token"]
        for size, has_come in itertools.product((100_000, 25_000_000), (True, False)):
            self.file.write_bytes(os.urandom(size))
            self.assertEqual(self.put(key="elsewhere").returncode, 0)

            def lose(send, has_come=has_come):
                if has_come:
                    must(send)
                must(self.key.delete(""))
                must(s3("DELETE", f"/{self.key.bucket}/elsewhere"))

            done = self.put_with(lose, f"--token={token}")
            found = answered(s3("HEAD", self.key.path)).status
            self.assertEqual((done.returncode, found), (0, 404 if has_come else 200), done.stderr)

    def test_the_retry_of_one_with_no_name_undoes_no_rm(self):
        for size, last_request in (1000, "PUT /v1/blobs/"), (25_000_000, "POST /v1/uploads/"):
            self.file.write_bytes(os.urandom(size))
            blobs = []

            def take_down(method, path, _, forward, last_request=last_request, blobs=blobs):
                answer = forward()
                if f"{method} {path}".startswith(last_request) and answer[0] < 300 and not blobs:
                    blobs.append(path.rsplit("/", 1)[1])
                    shardtide("rm", "--all", blobs[0])
                    raise ConnectionResetError
                return answer

            shardtide("put", self.file, "--endpoint", relay(CLUSTER, take_down))
            self.assertEqual(json.loads(must(api("GET", f"/v1/blobs/{blobs[0]}/references")).text)["holds"], [])

    def test_an_argument_is_not_begun_again_when_the_files_before_it_fail(self):
        failing = [self.file.with_name(it) for it in "abc"]
        for file in *failing, self.file:
            file.write_text(file.name)
        refusals, is_saved = threading.Semaphore(0), threading.Event()

        def gate(method, path, body, forward):
            if method != "PUT" or not path.endswith("/object"):
                return forward()
            if len(body) == 1:
                is_saved.wait(60)
                refusals.release()
                raise ConnectionResetError
            answer = forward()
            if not is_saved.is_set():
                must(s3("PUT", f"/{self.key.bucket}/day/cut.mov", b"master"))
                is_saved.set()
                for _ in failing:
                    refusals.acquire(timeout=60)
                time.sleep(1)
            return answer

        flags = ["--to", f"s3://{self.key.bucket}/day/", "--retry-for", "0s", "--endpoint", relay(CLUSTER, gate)]
        done = subprocess.run(["shardtide", "put", *failing, self.file, *flags], check=False, capture_output=True)
        self.assertEqual((done.returncode, read(f"/{self.key.bucket}/day/cut.mov")), (75, "master"), done.stderr)

    def test_a_new_date_keeps_the_tags_that_are_set_meanwhile(self):
        self.file.write_bytes(OLD)

        def tag_and_lose_the_request(_):
            must(self.key.tag("keep"))

        self.assertEqual(self.put_with(tag_and_lose_the_request).returncode, 0)
        self.assertIn("keep", read(f"{self.key.path}?tagging="))
        self.assertIn("mtime", self.key.state()[0])


if __name__ == "__main__":
    unittest.main()
