"""A copy is never the worse for its original, and "in step" is true."""

import json
import subprocess
import time
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from mirror_rig import COPY, ORIGINAL, SECOND, Sites
from relay import Held, relay
from rig import CLUSTER, shardtide


def refusing(status, detail, is_refused):
    """A way to the copy that refuses some requests in a gateway's words."""
    problem = json.dumps({"detail": detail, "request_id": "0"}).encode()
    refusal = status, [("content-type", "application/problem+json")], problem
    return relay(SECOND, lambda _, __, body, forward: refusal if is_refused(body) else forward())


class Deletions(Sites):
    def test_an_earlier_buckets_deletions_are_not_passed_on(self):
        self.put("old", b"master")
        self.mirror()
        ORIGINAL.delete_object(**self.at("old"))
        ORIGINAL.delete_bucket(Bucket=self.bucket)
        ORIGINAL.create_bucket(Bucket=self.bucket)
        self.mirror("--delete")
        self.assertEqual(self.values(COPY), {"old": b"master"})

    def test_a_renamed_file_keeps_its_old_name_until_it_has_the_new(self):
        for key in "deleted", "overwritten":
            self.put(key, f"renamed, then {key}".encode())
        self.mirror()
        before = self.values(COPY)
        for key in before:
            self.rename(key, f"renamed/{key}")
        self.put("overwritten", b"draft")
        to = refusing(400, "no", lambda body: b"renamed" in body)
        self.mirror("--delete", to=to, code=75)
        self.assertEqual(self.values(COPY), before)
        self.mirror("--delete")
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))

    def test_with_versioning_it_is_shown_under_one_of_them(self):
        self.set_versioning(COPY)
        self.put("inbox", b"renamed")
        self.mirror()
        self.rename("inbox", "final")
        self.mirror("--delete", to=refusing(400, "no", lambda body: b"renamed" in body), code=75)
        self.assertEqual(self.values(COPY), {"inbox": b"renamed"})

    def test_a_scoped_token_passes_no_deletion_on_while_the_original_has_losses(self):
        """It is shown no bytes outside its scope."""

        def gate(_, __, ___, forward):
            code, headers, body = forward()
            body = body.replace(b'"may_have_losses":false', b'"may_have_losses":true ') if has_losses else body
            return code, headers, body

        self.put("inbox/cut", self.bucket.encode())
        self.mirror()
        self.rename("inbox/cut", "final/cut")
        token = shardtide("token", "create", self.bucket, "--role", "read", "--scope", f"{self.bucket}/inbox/")
        flags = "--delete", "--token", token["token"], "--endpoint", relay(CLUSTER, gate)
        for has_losses in True, False:
            self.mirror(*flags, prefix="inbox/", code=75 if has_losses else 0)
            self.assertEqual(list(self.values(COPY)), ["inbox/cut"] if has_losses else [])

    def test_a_removal_that_0_2_0_recorded_without_versioning_only_deletes_the_key(self):
        def gate(_, __, ___, forward):
            code, headers, body = forward()
            return code, [it for it in headers if it[0] != "content-length"], body.replace(b'"what":"delete"', b'"what":"delete_version"')

        self.set_versioning(COPY)
        for key in "inbox/old", "inbox/new":
            self.put(key, key.encode())
        self.mirror()
        ORIGINAL.delete_object(**self.at("inbox/old"), VersionId="null")
        self.set_versioning(ORIGINAL)
        ORIGINAL.delete_object(**self.at("inbox/new"), VersionId="null")
        scoped = shardtide("token", "create", self.bucket, "--role", "read", "--scope", f"{self.bucket}/inbox/")
        for token in scoped, CLUSTER:
            self.mirror("--delete", "--token", token["token"], "--endpoint", relay(CLUSTER, gate), prefix="inbox/")
            self.assertEqual(self.values(COPY), {})
            self.assertEqual([it["Key"] for it in COPY.list_object_versions(Bucket=self.bucket).get("Versions", [])], ["inbox/old"])

    def test_keys_swap_values_and_each_always_has_a_name(self):
        values = {b"first", b"second", b"third"}
        for key, value in zip("abc", values, strict=True):
            self.put(key, value)
        self.mirror()
        for old, new in "ax", "ba", "cb", "xc":
            self.rename(old, new)
        held = Held(SECOND, "DELETE", ".shardtide-mirror")
        killed = self.start(to=held.url)
        held.wait()
        self.kill(killed)
        self.mirror()
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))
        command = ["shardtide", "events", f"s3://{self.bucket}", "--json", "--token", SECOND["token"]]
        lines = subprocess.check_output([*command, "--endpoint", SECOND["gateways"][0]])
        names = {}
        for nth, event in enumerate(map(json.loads, lines.splitlines()[1:]), 1):
            names[event["key"]] = event["id"] if event["what"] == "put" else None
            self.assertEqual(len(set(names.values()) - {None}), min(nth, 3), event)

    def test_a_deleted_file_that_the_copy_has_locked_stays_deleted(self):
        self.set_versioning(ORIGINAL, COPY)
        self.lock(COPY)
        version = self.put("cut", b"withdrawn")
        self.mirror("--delete")
        for it in version, ORIGINAL.delete_object(**self.at("cut"))["VersionId"]:
            ORIGINAL.delete_object(**self.at("cut"), VersionId=it)
        self.mirror("--delete")
        self.assertIn("Changes: 0.", self.mirror("--delete"))
        self.assertEqual(self.values(COPY), {})

    def test_a_removal_brings_no_overwritten_draft_back(self):
        self.set_versioning(COPY)
        self.start("--follow", "--delete")
        for key in "plain", "suspended":
            for body in b"draft", b"master":
                self.put(key, body)
                self.eventually(lambda: self.values(COPY), {key: body})
            ORIGINAL.delete_object(**self.at(key), VersionId="null")
            self.eventually(lambda: self.values(COPY), {})
            self.set_versioning(ORIGINAL, status="Suspended")


class Busy(Sites):
    def test_a_key_that_keeps_being_overwritten_is_never_listed_without_its_value(self):
        def count(_):
            request = urllib.request.Request(f"{CLUSTER['gateways'][0]}/v1/buckets/{self.bucket}/versions?key=cut")
            request.add_header("authorization", f"Bearer {CLUSTER['token']}")
            with urllib.request.urlopen(request) as answer:
                return len(json.load(answer)["versions"])

        self.set_versioning(ORIGINAL, status="Suspended")
        self.put("cut", b"")
        counts = ThreadPoolExecutor().submit(set, ThreadPoolExecutor(4).map(count, range(200)))
        while not counts.done():
            self.put("cut", b"")
        self.assertEqual(counts.result(), {1})

    def test_a_key_that_gets_the_same_bytes_after_every_listing_is_copied(self):
        def gate(_, path, __, forward):
            answer = forward()
            if "/versions" in path:
                self.put("alive", b"ok")
            return answer

        self.set_versioning(ORIGINAL)
        self.put("alive", b"ok")
        self.mirror()
        self.put("alive", b"ok")
        self.mirror("--endpoint", relay(CLUSTER, gate))
        self.assertGreater(len(COPY.list_object_versions(Bucket=self.bucket)["Versions"]), 1)

    def test_frames_are_renumbered_across_the_end_of_a_page(self):
        def gate(_, path, __, forward):
            code, headers, body = forward()
            page = json.loads(body) if "/events" in path or "/keys" in path else {}
            if page.get("events"):
                body = json.dumps(page | {"events": []}).encode()
            if "keys" in page and path.endswith("after="):
                body = json.dumps({"keys": ["00"], "next": "00"}).encode()
            return code, [it for it in headers if not page or it[0] != "content-length"], body

        for frames in range(1, 10), range(10):
            for number, frame in enumerate(frames):
                self.put(f"{number:02}", f"frame {frame}".encode())
            # With no events it would replace nothing.
            self.mirror("--overwrite", "--endpoint", relay(CLUSTER, gate))
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))


class LateCalls(Sites):
    def test_a_slow_run_puts_no_draft_over_anothers_master(self):
        self.put("cut", b"draft")
        held = Held(CLUSTER, "GET", "/v1/blobs/")
        slow = self.start("--endpoint", held.url)
        held.wait()
        self.put("cut", b"master")
        self.mirror()
        held.deliver()
        self.assertIn("Changes: 0.", self.finish(slow))
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def undo_while_held(self, method, undo):
        held = Held(SECOND, method, "/object")
        killed = self.start("--delete", to=held.url)
        held.wait()
        self.kill(killed)
        undo()
        self.mirror("--delete")
        held.deliver()
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))

    def test_a_dead_mirrors_delete_removes_no_restored_master(self):
        self.put("cut", b"master")
        self.mirror()
        ORIGINAL.delete_object(**self.at("cut"))
        undelete = ["shardtide", "undelete", f"s3://{self.bucket}/cut", "--yes"]
        self.undo_while_held("DELETE", lambda: subprocess.check_call(undelete))

    def test_a_dead_mirrors_removal_of_a_marker_brings_no_deleted_file_back(self):
        self.set_versioning(ORIGINAL)
        self.put("cut", b"withdrawn")
        marker = ORIGINAL.delete_object(**self.at("cut"))["VersionId"]
        self.mirror("--delete")
        ORIGINAL.delete_object(**self.at("cut"), VersionId=marker)
        self.undo_while_held("DELETE", lambda: ORIGINAL.delete_object(**self.at("cut")))

    def test_a_dead_mirror_leaves_no_spare_key(self):
        for key in "ab":
            self.put(key, key.encode())
        self.mirror()
        for old, new in "ax", "ba", "xb":
            self.rename(old, new)
        self.undo_while_held("POST", lambda: None)

    def test_a_dead_mirrors_delete_does_not_take_the_name_that_another_has_relied_on(self):
        self.put("a", b"there and back")
        self.mirror()
        self.rename("a", "b")
        held = Held(SECOND, "DELETE", "key=a")
        killed = self.start("--delete", to=held.url)
        held.wait()
        self.kill(killed)
        self.rename("b", "a")
        self.mirror("--delete", to=refusing(507, "full", lambda body: b"and back" in body), code=1)
        held.deliver()
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))

    def test_a_dead_mirrors_put_brings_no_deleted_file_back(self):
        self.put("cut", b"draft")
        self.undo_while_held("PUT", lambda: ORIGINAL.delete_object(**self.at("cut")))

    def test_a_dead_mirrors_tags_do_not_come_back(self):
        self.put("cut", b"master")
        self.mirror()
        tags = {"TagSet": [{"Key": "expire", "Value": "soon"}]}
        ORIGINAL.put_object_tagging(**self.at("cut"), Tagging=tags)
        self.undo_while_held("PATCH", lambda: ORIGINAL.delete_object_tagging(**self.at("cut")))
        self.assertEqual(COPY.get_object_tagging(**self.at("cut"))["TagSet"], [])


class InStep(Sites):
    def test_a_file_that_keeps_being_renamed_is_copied(self):
        self.put("take-0", b"master")
        renames = {f"key=take-{n}": (f"take-{n}", f"take-{n + 1}") for n in range(3)}

        def gate(_, path, __, forward):
            if names := renames.pop(path.partition("?")[2], None):
                self.rename(*names)
            return forward()

        self.mirror("--endpoint", relay(CLUSTER, gate))
        self.assertEqual(self.values(COPY), {"take-3": b"master"})

    def test_the_same_bytes_get_their_new_etag_and_date(self):
        def described(site):
            return [site.head_object(**self.at("cut"))[it] for it in ("ETag", "LastModified")]

        for _ in range(2):
            self.put("cut", b"master")
            self.mirror()
            self.assertEqual(described(COPY), described(ORIGINAL))
            time.sleep(2)
        upload = self.at("cut")
        upload["UploadId"] = ORIGINAL.create_multipart_upload(**upload)["UploadId"]
        etag = ORIGINAL.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        ORIGINAL.complete_multipart_upload(**upload, MultipartUpload=parts)
        self.assertIn("in step", self.mirror())
        self.assertEqual(described(COPY), described(ORIGINAL))

    def test_a_rollback_that_its_page_of_events_lacks_adds_no_version(self):
        self.set_versioning(ORIGINAL)
        self.put("cut", b"master")
        draft = self.put("cut", b"draft")
        self.mirror()
        held = Held(CLUSTER, "GET", "/versions")
        run = self.start("--delete", "--endpoint", held.url)
        held.wait()
        ORIGINAL.delete_object(**self.at("cut"), VersionId=draft)
        held.deliver()
        self.assertIn("in step. Changes: 1.", self.finish(run))
        self.assertEqual(len(COPY.list_object_versions(Bucket=self.bucket)["Versions"]), 1)

    def test_a_key_is_not_read_again_for_each_tag_or_locked_version(self):
        def readings():
            paths = []
            self.mirror("--delete", "--endpoint", relay(CLUSTER, lambda _, path, __, forward: paths.append(path) or forward()))
            return sum("/versions" in it for it in paths)

        self.set_versioning(ORIGINAL, COPY)
        self.lock(COPY)
        versions = [self.put("cut", bytes([n])) for n in range(12)]
        self.mirror()
        for it in versions:
            ORIGINAL.put_object_tagging(**self.at("cut"), VersionId=it, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
        self.assertLess(readings(), 12)
        for it in versions:
            ORIGINAL.delete_object(**self.at("cut"), VersionId=it)
        self.assertLess(readings(), 12)
        self.assertEqual(self.values(COPY), {})

    def test_a_copy_that_changes_nothing_is_a_failure(self):
        self.put("cut", b"master")
        self.mirror()
        ORIGINAL.put_object(**self.at("cut"), Body=b"master", Metadata={"cut": "final"})
        command = ["shardtide", "token", "create", self.bucket, "--role", "add", "--token", SECOND["token"]]
        adder = subprocess.check_output([*command, "--endpoint", SECOND["gateways"][0]], text=True).strip()
        self.mirror("--to-token", adder, code=1)
        self.put("cut", b"master")
        self.mirror("--to-token", adder, code=1)

    def test_a_date_that_would_have_to_go_back_is_reported(self):
        self.put("cut", b"master")
        time.sleep(2)
        COPY.put_object(**self.at("cut"), Body=b"draft")
        self.mirror("--overwrite")
        self.assertIn("another date or ETag. Changes: 0.", self.mirror())

    def test_so_is_the_date_that_a_key_has_from_a_version_that_the_copy_never_saw(self):
        self.set_versioning(ORIGINAL)
        self.put("cut", b"master")
        time.sleep(1.1)
        ORIGINAL.delete_object(**self.at("cut"), VersionId=self.put("cut", b"withdrawn"))
        self.assertIn("another date or ETag", self.mirror())

    def test_the_follower_mends_what_a_late_mirror_deletes_from_the_copy(self):
        def as_while_deleted(_, path, __, forward):
            code, headers, body = forward()
            if "/references" in path:
                body = json.dumps(json.loads(body) | {"names": []}).encode()
            elif path.endswith("/versions?key=a"):
                body = b'{"versions": []}'
            return code, [it for it in headers if it[0] != "content-length"], body

        self.put("a", b"master")
        ORIGINAL.delete_object(**self.at("a"))
        self.put("a", b"master")
        self.start("--follow")
        self.eventually(lambda: self.values(COPY), self.values(ORIGINAL))
        self.put("later", b"so the first comparison is over")
        self.eventually(lambda: self.values(COPY), self.values(ORIGINAL))
        self.assertIn("delete s3://", self.mirror("--delete", "--overwrite", "--endpoint", relay(CLUSTER, as_while_deleted), prefix="a"))
        self.eventually(lambda: self.values(COPY), self.values(ORIGINAL))

    def test_a_version_that_is_refused_for_good_holds_up_no_later_one(self):
        self.set_versioning(ORIGINAL)
        for body in b"invalid", b"master":
            self.put("cut", body)
        to = refusing(400, "no", lambda body: body == b"invalid")
        self.mirror(to=to, code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master"})
        self.assertEqual(self.mirror(to=to, code=1), "")

    def test_a_version_whose_etag_is_refused_is_copied_without_it(self):
        self.put("cut", b"master")
        verdicts = iter([True, False])
        why = "that ETag is not the bytes' MD5"
        self.mirror(to=refusing(400, why, lambda body: body == b"master" and next(verdicts)))
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_keys_that_are_put_off_hold_up_no_others(self):
        for n in range(70):
            self.put(f"a{n}", b"put off")
        self.put("z", b"master")
        self.mirror(to=refusing(503, "later", lambda body: body == b"put off"), code=75)
        self.assertEqual(self.values(COPY), {"z": b"master"})


unittest.main()
