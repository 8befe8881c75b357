"""Rights that change: edits of a token, groups, the roles upload and audit, and last use."""

import http.client
import json
import os
import subprocess
import tempfile
import time
import unittest
from urllib.parse import urlsplit

from privileges import Holder, api, status_of, unique
from rig import CLUSTER, MIB, Case, b3sum, send, shardtide


class Member(Holder):
    def __init__(self, *groups):
        super().__init__("none", flags=[f"--group={it}" for it in groups])


def group(*permits, name=None):
    name = name or unique()
    shardtide("group", "set", name, *[f"--allow={it}" for it in permits] or ["--nothing"])
    return name


def refusal(*args):
    done = subprocess.run(["shardtide", *args], check=False, capture_output=True, text=True)
    assert done.returncode != 0, done.stdout
    return done.stderr


def soon(holds):
    """The command may have gone to another gateway, which has told this one nothing."""
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def allowed(holder, *permits):
    soon(lambda: sorted(json.loads(holder.api("GET /v1/whoami")[1]).get("permits", ["?"])) == sorted(permits))


class Rights(Case):
    def setUp(self):
        super().setUp()
        self.masters = {show: os.urandom(100) for show in "ab"}
        for show, master in self.masters.items():
            self.put(f"{show}/master", master)
        self.a, self.b = (f"{self.bucket}/{show}/" for show in "ab")

    def reads(self, holder, show):
        by_id = holder.api(f"GET /v1/blobs/{b3sum(self.masters[show])}")[0]
        self.assertEqual(status_of(holder.s3.get_object, **self.at(f"{show}/master")), by_id)
        return by_id == 200

    def test_an_editor_moves_to_another_project_with_her_secret_her_key_and_her_links(self):
        one, two = group(f"write:{self.a}"), group(f"write:{self.b}")
        ada = Member(one)
        links = [ada.s3.generate_presigned_url("get_object", self.at(f"{it}/master")) for it in "ab"]
        self.assertEqual([self.reads(ada, it) for it in "ab"], [True, False])
        edited = shardtide("token", "edit", ada.name, "--remove-group", one, "--add-group", two)
        self.assertEqual(edited["permits"], [f"write:{self.b}"])
        allowed(ada, f"write:{self.b}")
        self.assertEqual([self.reads(ada, it) for it in "ab"], [False, True])
        self.assertEqual([send("GET", it)[0] for it in links], [403, 200])

        shardtide("token", "edit", ada.name, "--remove-group", two)
        allowed(ada)
        self.assertEqual([self.reads(ada, it) for it in "ab"], [False, False])
        self.assertEqual([ada.api(it, b"x")[0] for it in ["PUT /v1/blobs", "GET /v1/buckets"]], [403, 403])
        told = subprocess.check_output(["shardtide", "events", "--since", "1h"], text=True)
        self.assertIn(f"token edit {ada.name} --add-group {two} --remove-group {one}", told)
        self.assertIn(f"group set {one} --allow write:{self.a}", told)

    def test_writing_in_one_scope_and_reading_in_another_is_not_writing_there(self):
        ada, theirs = Member(group(f"write:{self.a}", f"read:{self.b}")), self.at("b/master")
        upload = {"UploadId": self.s3.create_multipart_upload(**theirs)["UploadId"]}
        for operation, more in [
            (ada.s3.put_object, {}),
            (ada.s3.delete_object, {}),
            (ada.s3.put_object_tagging, {"Tagging": {"TagSet": []}}),
            (ada.s3.abort_multipart_upload, upload),
            (ada.s3.copy_object, {"CopySource": self.at("a/master")}),
        ]:
            self.assertEqual(status_of(operation, **theirs, **more), 403)
        keys = {"Objects": [{"Key": "b/master"}]}
        self.assertEqual(status_of(ada.s3.delete_objects, Bucket=self.bucket, Delete=keys), 403)
        self.assertEqual(ada.api(f"GET /v1/buckets/{self.bucket}/hidden?prefix=b/")[0], 403)
        ada.s3.copy_object(**self.at("a/master"), CopySource=theirs)
        self.assertEqual([self.read(f"{it}/master") for it in "ab"], [self.masters["b"]] * 2)

    def test_writing_in_one_scope_and_adding_in_another_is_not_overwriting_there(self):
        ada, theirs = Member(group(f"write:{self.a}", f"add:{self.b}")), self.at("b/master")
        upload = {"UploadId": self.s3.create_multipart_upload(**theirs)["UploadId"]}
        self.assertEqual(status_of(ada.s3.abort_multipart_upload, **theirs, **upload), 403)
        for condition in [{}, {"IfMatch": "*"}]:
            self.assertEqual(status_of(ada.s3.put_object, **theirs, Body=b"draft", **condition), 403)
        self.assertEqual(self.read("b/master"), self.masters["b"])

    def test_what_may_only_be_uploaded_to_is_not_read_by_way_of_another_scope(self):
        ada, id = Member(group(f"write:{self.a}", f"upload:{self.b}")), b3sum(self.masters["b"])
        own, source = self.at("a/copy"), {"CopySource": self.at("b/master")}
        part = {"UploadId": ada.s3.create_multipart_upload(**own)["UploadId"], "PartNumber": 1}
        self.assertEqual(status_of(ada.s3.copy_object, **own, **source), 403)
        self.assertEqual(status_of(ada.s3.upload_part_copy, **own, **source, **part), 403)
        named = {"object": {"key": "a/copy", "id": id}}
        self.assertEqual(ada.api(f"POST /v1/buckets/{self.bucket}/object", named)[0], 403)
        self.assertEqual(ada.api(f"PUT /v1/blobs/{id}/hold")[0], 403)
        self.assertFalse(self.reads(ada, "b"))
        self.assertNotIn("b/master", str(ada.api(f"GET /v1/blobs/{id}/references")) + ada.run("events"))

    def test_a_vendor_delivers_in_every_way_gets_certificates_and_may_repeat_itself(self):
        vendor, data = Holder("upload", self.a), os.urandom(70 * MIB)
        with tempfile.TemporaryDirectory() as folder:
            for name, content in [("large", data), ("twin", self.masters["a"] * 1000)]:
                with open(f"{folder}/{name}", "wb") as file:
                    file.write(content)
            vendor.s3.upload_file(f"{folder}/large", self.bucket, "a/by-s3")
            for _ in range(2):
                receipts = vendor.run("put", "-r", folder, "--to", f"s3://{self.a}in/", "--json").splitlines()
                self.assertEqual([bool(json.loads(it)["certificate"]) for it in receipts], [True, True])
        self.assertEqual([self.read(it) == data for it in self.keys() if it.endswith(("large", "by-s3"))], [True, True])
        self.assertEqual(vendor.api(f"GET /v1/blobs/{b3sum(data)}")[0], 403)
        at = self.at("a/parts")
        own, theirs = (it.create_multipart_upload(**at)["UploadId"] for it in (vendor.s3, self.s3))
        self.assertEqual([status_of(vendor.s3.list_parts, **at, UploadId=it) for it in (own, theirs)], [200, 403])

    def test_an_auditor_sees_who_did_what_from_where_within_its_scope(self):
        everywhere, of_show = (Holder("audit", *scopes).run("events", "--json") for scopes in ([], [self.a]))
        for seen in ["a/master", "b/master", "token create", "127.0.0.1"]:
            self.assertIn(seen, everywhere)
            self.assertEqual(seen in of_show, seen in ["a/master", "127.0.0.1"], seen)

    def test_a_download_ends_only_if_its_own_right_is_taken_away(self):
        size, shows = 48 * MIB, group(f"read:{self.a}", f"read:{self.b}")
        ada, downloads = Member(shows), []
        for show in "ab":
            self.put(f"{show}/large", os.urandom(size))
            link = urlsplit(ada.s3.generate_presigned_url("get_object", self.at(f"{show}/large")))
            connection = http.client.HTTPConnection(link.netloc, timeout=120)
            self.addCleanup(connection.close)
            connection.request("GET", f"{link.path}?{link.query}")
            downloads.append(connection.getresponse())
        group(f"read:{self.b}", name=shows)
        allowed(ada, f"read:{self.b}")
        self.assertRaises((http.client.IncompleteRead, ConnectionError), downloads[0].read)
        self.assertEqual(len(downloads[1].read()), size)

    def test_an_edit_moves_the_expiry_of_a_transfer_that_has_begun(self):
        ada = Holder("write", flags=["--expires=1h"])
        slow = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][0]).netloc, timeout=100)
        self.addCleanup(slow.close)
        slow.request("PUT", "/v1/blobs", b"half", {"authorization": f"Bearer {ada.token}", "content-length": "8"})
        shardtide("token", "edit", ada.name, "--expires=1s")
        self.assertEqual(slow.getresponse().status, 401)
        soon(lambda: ada.name not in str(shardtide("token", "list")))
        self.assertIn("has expired", refusal("token", "edit", ada.name, "--never-expires"))

    def test_a_scope_that_is_given_later_brings_back_no_earlier_bucket_of_its_name(self):
        bucket, show = unique(), group()
        ada = Member(show)
        self.s3.create_bucket(Bucket=bucket)
        self.s3.put_object(Bucket=bucket, Key="earlier")
        self.s3.delete_object(Bucket=bucket, Key="earlier")
        self.s3.delete_bucket(Bucket=bucket)
        group(f"write:{bucket}", name=show)
        allowed(ada, f"write:{bucket}")
        self.assertEqual(ada.api(f"POST /v1/buckets/{bucket}/undelete", [])[0], 403)
        self.assertEqual(ada.run("events"), "")

    def test_a_member_locks_only_for_as_long_as_its_token_may(self):
        bucket = unique()
        self.s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
        ada = Member(group(f"write:{bucket}"))
        lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": time.time() + 3600}
        self.assertEqual(status_of(ada.s3.put_object, Bucket=bucket, Key="a", **lock), 403)
        shardtide("token", "edit", ada.name, "--longest-lock=1d")
        self.assertEqual(status_of(ada.s3.put_object, Bucket=bucket, Key="a", **lock), 200)

    def test_a_blob_is_found_by_the_last_of_more_scopes_than_one_token_can_have(self):
        many = [group(*(f"read:{self.bucket}/{nth}-{it}/" for it in range(100))) for nth in range(3)]
        ada = Member(*many, group(f"read:{self.b}", name=f"z{unique()}"))
        self.assertEqual([self.reads(ada, it) for it in "ab"], [False, True])

    def test_the_list_shows_the_last_use_through_any_gateway(self):
        name = unique()
        token = shardtide("token", "create", name)["token"]

        def last_used():
            return next(it["last_used"] for it in shardtide("token", "list") if it["name"] == name)

        self.assertIsNone(last_used())
        subprocess.check_output(["shardtide", "ls", "--token", token, "--endpoint", CLUSTER["gateways"][1]])
        soon(last_used)

    def test_slips_are_refused_and_names_stay_text(self):
        odd = group(f"read:{self.a}", name=f"/a b/%2e?#<ü>{unique()}")
        ada = Member(odd)
        self.assertIn({"name": odd, "permits": [f"read:{self.a}"], "members": [ada.name]}, shardtide("group", "list"))
        for words, args in [
            ("no group is called nil", ["token", "create", unique(), "--group=nil"]),
            ("would hold everywhere", ["token", "create", unique(), f"--group={odd}", "--role=read"]),
            ("--scope or --everything", ["token", "edit", ada.name, "--role=write"]),
            ("not in the group nil", ["token", "edit", ada.name, "--remove-group=nil"]),
            ("no token is called nil", ["token", "edit", "nil", "--never-expires"]),
            ("required", ["token", "edit", ada.name]),
            ("still in that group", ["group", "delete", odd]),
            ("ROLE:*", ["group", "set", odd, "--allow=write"]),
            ("short line", ["group", "set", "a\nb", "--nothing"]),
        ]:
            self.assertIn(words, refusal(*args))
        for wrong in [{"scopes": []}, {"group": [odd]}, {"role": "admin", "scopes": ["reels"]}]:
            self.assertIn(api(CLUSTER["token"], f"PATCH /v1/tokens/{ada.name}", wrong)[0], [400, 422])
        shardtide("token", "revoke", ada.name)
        shardtide("group", "delete", odd)
        self.assertNotIn(odd, [it["name"] for it in shardtide("group", "list")])


if __name__ == "__main__":
    unittest.main()
