"""`shardtide undelete`, after the mistakes that it is for."""

import json
import os
import subprocess
import time
import unittest
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

from rig import CLUSTER, MIB, Case, Signed, b3sum, client, sha256, shardtide


class Editor:
    def __init__(self, *flags):
        self.name = uuid.uuid4().hex
        self.token = shardtide("token", "create", self.name, *flags)["token"]
        self.key = shardtide("token", "s3", SHARDTIDE_TOKEN=self.token)
        self.s3 = client(key=self.key)


class Undelete(Case):
    def command(self, *flags, prefix="", token=CLUSTER["token"], answer=""):
        command = ["shardtide", "undelete", f"s3://{self.bucket}/{prefix}", *flags]
        env = os.environ | {"SHARDTIDE_TOKEN": token}
        return subprocess.run(command, env=env, input=answer, capture_output=True, text=True, check=False)

    def undelete(self, *flags, **more):
        """Gives the step that it showed for each key."""
        ran = self.command("--yes", "--json", *flags, **more)
        self.assertEqual(ran.returncode, 0, ran.stderr)
        *plan, summary = map(json.loads, ran.stdout.splitlines())
        self.assertEqual(summary["restored"] + summary["kept"], len(plan))
        return {line["key"]: line["step"] for line in plan}

    def api(self, path, body=None, token=CLUSTER["token"], more=None):
        url = f"{CLUSTER['gateways'][0]}/v1/buckets/{self.bucket}/{path}"
        headers = {"authorization": f"Bearer {token}", "content-type": "application/json"} | (more or {})
        data = None if body is None else json.dumps(body).encode()
        try:
            with urllib.request.urlopen(urllib.request.Request(url, data, headers)) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as refusal:
            with refusal:
                return refusal.code

    def delete(self, key, s3=None):
        (s3 or self.s3).delete_object(**self.at(key))

    def test_a_prefix_comes_back_with_its_metadata_and_only_once_it_is_confirmed(self):
        odd = "reel/\x1b[2J é&'%.mov"
        self.put(odd, b"master", ContentType="video/quicktime", Metadata={"cut": "final"})
        upload = self.at("reel/parts") | {"UploadId": self.s3.create_multipart_upload(**self.at("reel/parts"))["UploadId"]}
        parts = [{"PartNumber": n, "ETag": self.s3.upload_part(**upload, PartNumber=n, Body=b"x" * 5 * MIB)["ETag"]} for n in (1, 2)]
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.put("trailer", b"short")
        fields = "ETag", "LastModified", "ContentType", "Metadata", "ContentLength"

        def heads():
            found = [self.other.head_object(**self.at(key)) for key in (odd, "reel/parts")]
            return [[head[field] for field in fields] for head in found]

        before = heads()
        time.sleep(1.1)
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": key} for key in self.keys()], "Quiet": True})
        for flags, answer, code in ((), "", 2), ((), "n\n", 1), (("--dry-run",), "y\n", 0):
            ran = self.command(*flags, prefix="reel/", answer=answer)
            self.assertEqual((ran.returncode, self.keys()), (code, []))
            self.assertIn("restore reel/parts", ran.stdout)
            self.assertNotIn("\x1b", ran.stdout)
        self.assertEqual(self.command(prefix="reel/", answer="y\n").returncode, 0)
        self.assertEqual((self.keys(), heads(), self.read(odd)), ([odd, "reel/parts"], before, b"master"))
        self.assertEqual(self.undelete(prefix="reel/"), {})

    def test_what_it_overwrites_can_be_brought_back(self):
        self.put("master", b"final")
        self.put("master", b"draft")
        self.assertEqual(self.undelete("--no-overwrite"), {"master": "keep"})
        self.assertEqual((self.undelete(), self.read("master")), ({"master": "replace"}, b"final"))
        self.assertEqual((self.undelete(), self.read("master")), ({}, b"final"))
        self.assertEqual((self.undelete("--undo"), self.read("master")), ({"master": "replace"}, b"draft"))
        self.assertEqual((self.undelete("--undo"), self.read("master")), ({"master": "keep"}, b"draft"))

    def turn(self, status):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def now(self):
        """A date between the edits so far and the next."""
        time.sleep(1)
        now = self.api("hidden")["now"]
        time.sleep(1)
        return now

    def test_a_second_run_changes_nothing_though_its_window_has_moved(self):
        self.put("a", b"master")
        first = self.now()
        self.put("a", b"junk")
        second = self.now()
        self.delete("a")
        self.assertEqual((self.undelete(), self.read("a")), ({"a": "restore"}, b"junk"))
        self.assertEqual((self.undelete("--since", first), self.read("a")), ({"a": "replace"}, b"master"))
        self.assertEqual((self.undelete("--since", second), self.read("a")), ({"a": "keep"}, b"master"))

    def test_a_pruned_version_displaces_nothing(self):
        self.turn("Enabled")
        drafts = {key: self.put(key, b"draft")["VersionId"] for key in "ab"}
        self.put("a", b"master")
        self.delete("b")
        since = self.now()
        for key, draft in drafts.items():
            self.s3.delete_object(**self.at(key), VersionId=draft)
        self.assertEqual(self.undelete("--since", since), {})
        self.assertEqual(self.api("undelete", [{"key": "b", "version": drafts["b"]}]), ["restored"])

    def test_a_request_that_removes_every_version_took_away_the_current_one(self):
        self.turn("Enabled")
        made = [{"Key": "a", "VersionId": self.put("a", body)["VersionId"]} for body in (b"rough", b"draft", b"master")]
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": made[::-1]})
        self.assertEqual((self.undelete(), self.read("a")), ({"a": "restore"}, b"master"))

    def put_and_remove(self, key, *bodies):
        """Each goes by a request of its own, the newest first."""
        for version in reversed([self.put(key, body)["VersionId"] for body in bodies]):
            time.sleep(0.01)
            self.s3.delete_object(**self.at(key), VersionId=version)

    def test_after_two_removals_by_id_it_asks_for_a_date(self):
        self.turn("Enabled")
        self.put_and_remove("a", b"master", b"withdrawn")
        ran = self.command("--yes", "--json")
        self.assertEqual((ran.returncode, self.keys()), (1, []))
        [_, master] = json.loads(ran.stdout.splitlines()[0])["in_doubt"]
        self.assertIn(master["current_until"], self.command("--dry-run").stdout)
        self.assertEqual((self.undelete("--since", master["current_until"]), self.read("a")), ({"a": "restore"}, b"master"))
        self.assertEqual((self.undelete(), self.read("a")), ({"a": "keep"}, b"master"))

    def test_after_a_purge_the_newest_come_back_and_it_says_that_there_were_others(self):
        self.undo_a_purge_and_then_choose_a_date()

    def test_a_purge_is_undone_alike_with_a_duration(self):
        self.undo_a_purge_and_then_choose_a_date("--since", "1h")

    def undo_a_purge_and_then_choose_a_date(self, *flags):
        self.turn("Enabled")
        for key in "ab":
            self.put_and_remove(key, b"draft", b"master")
        ran = self.command("--yes", "--json", *flags)
        self.assertEqual((ran.returncode, self.read("a"), self.read("b")), (1, b"master", b"master"))
        self.assertEqual(self.undelete(), {})
        [_, draft] = json.loads(ran.stdout.splitlines()[0])["in_doubt"]
        self.undelete("--since", draft["current_until"], prefix="a")
        self.assertEqual(self.read("a"), b"draft")

    def test_with_versioning_it_has_the_last_tags_and_a_new_date_and_removes_no_version(self):
        self.put("a", b"original")
        self.turn("Enabled")
        version = self.put("a", b"master", Tagging="cut=rough")["VersionId"]
        time.sleep(1.1)
        self.delete("a")
        [deleted] = self.s3.list_object_versions(Bucket=self.bucket)["DeleteMarkers"]
        tags = [{"Key": "cut", "Value": "final"}]
        self.s3.put_object_tagging(**self.at("a"), VersionId=version, Tagging={"TagSet": tags})
        self.turn("Suspended")
        self.assertEqual([self.undelete(), self.undelete()], [{"a": "restore"}, {}])
        self.assertEqual([self.read("a"), self.read("a", VersionId="null")], [b"master", b"original"])
        self.assertEqual(self.s3.get_object_tagging(**self.at("a"))["TagSet"], tags)
        self.assertGreaterEqual(self.s3.head_object(**self.at("a"))["LastModified"], deleted["LastModified"])

    def test_a_value_that_came_and_went_since_the_plan_or_a_tag_is_a_change_too(self):
        for key in "abc":
            self.put(key, b"draft")
            self.delete(key)
        self.put("b", b"master")
        command = ["shardtide", "undelete", f"s3://{self.bucket}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as asking:
            next(line for line in asking.stdout if "[y/N]" in line)
            self.put("a", b"master")
            self.delete("a")
            self.s3.put_object_tagging(**self.at("b"), Tagging={"TagSet": [{"Key": "approved", "Value": "yes"}]})
            asking.communicate("y\n")
        self.assertEqual((asking.returncode, self.keys(), self.read("b")), (1, ["b", "c"], b"master"))

    def test_a_key_whose_edit_overtakes_the_request_holds_up_no_other(self):
        for key in "abcde":
            self.put(key, b"master")
            self.delete(key)
        wanted = [{"key": it["key"], "version": it["version"]} for it in self.api("hidden")["versions"]]
        headers = {"authorization": f"Bearer {CLUSTER['token']}"}
        with urllib.request.urlopen(urllib.request.Request(f"{CLUSTER['gateways'][0]}/v1/since", None, headers)) as answer:
            since = json.load(answer)["since"]
        time.sleep(1)
        self.delete("b")
        self.put("other", b"so that the bucket stays")
        for method in "PUT", "DELETE":
            Signed(method, f"/{self.bucket}", sha256(b"")).send()
        answers = self.api("undelete", wanted, more={"shardtide-since": since})
        self.assertEqual((answers, self.keys()), (["restored", "changed", *3 * ["restored"]], [*"acde", "other"]))

    def test_one_tokens_work_is_undone_and_nobody_elses(self):
        vandal = Editor()
        for key in "abcd":
            self.put(key, b"master")
        for body in b"junk", b"more junk":
            vandal.s3.put_object(**self.at("a"), Body=body)
        for key in "abc":
            self.delete(key, vandal.s3)
        self.put("c", b"made again")
        self.delete("d")
        shardtide("token", "revoke", vandal.name)
        self.assertEqual(self.undelete("--by", vandal.name), {"a": "restore", "b": "restore", "c": "keep"})
        self.assertEqual([self.read(key) for key in self.keys()], [b"master", b"master", b"made again"])

    def test_a_token_cannot_hide_its_work_in_an_undelete(self):
        vandal = Editor()
        for key in "ab":
            for body in b"draft", b"final":
                self.put(key, body)
        self.undelete(token=vandal.token)
        self.assertRegex(self.command("--since", "1h", "--dry-run").stderr, f"--undo .* by {vandal.name}")
        self.delete("b", vandal.s3)
        self.assertEqual(self.undelete("--by", vandal.name), {"a": "replace", "b": "restore"})
        self.assertEqual([self.read(key) for key in "ab"], [b"final", b"final"])

    def test_only_recent_edits_are_undone(self):
        for key in "ab":
            self.put(key, b"master")
        self.delete("a")
        since = self.now()
        self.put("b", b"junk")
        self.delete("b")
        self.assertEqual((self.undelete("--since", since), self.read("b")), ({"b": "restore"}, b"master"))

    def test_a_duration_may_fall_between_two_edits(self):
        for key in "ab":
            self.put(key, b"master")
        self.delete("a")
        between = time.monotonic() + 1
        # The duration counts from when the command asks, so the gap must outlast its start.
        time.sleep(15)
        self.put("b", b"junk")
        self.delete("b")
        since = f"{time.monotonic() - between:.3f}s"
        self.assertEqual((self.undelete("--since", since), self.read("b")), ({"b": "restore"}, b"master"))

    def test_a_deleted_bucket_comes_back_empty_or_not(self):
        def date():
            return [it["CreationDate"] for it in self.other.list_buckets()["Buckets"] if it["Name"] == self.bucket]

        editor, created = Editor(), date()
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assertEqual((self.undelete("--by", editor.name), date()), ({}, []))
        self.assertEqual((self.undelete(), date()), ({}, created))
        self.put("master", b"final")
        self.delete("master")
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assertEqual(self.undelete(token=editor.token), {"master": "restore"})
        self.assertEqual((self.read("master"), date()), (b"final", created))
        self.bucket = "never-made"
        self.assertEqual(self.command("--yes").returncode, 3)

    def test_only_an_admin_reaches_an_earlier_bucket_of_the_same_name(self):
        editor = Editor()
        self.put("master", b"final")
        self.delete("master")
        [hidden] = self.api("hidden", token=editor.token)["versions"]
        self.s3.delete_bucket(Bucket=self.bucket)
        editor.s3.create_bucket(Bucket=self.bucket)
        ran = self.command("--yes", token=editor.token)
        self.assertIn("only an admin", ran.stderr)
        wanted = [{"key": "master", "version": hidden["version"]}]
        self.assertEqual((self.api("undelete", wanted, editor.token), self.keys()), (["gone"], []))
        self.assertEqual((self.undelete(), self.read("master")), ({"master": "restore"}, b"final"))

    def test_a_scope_that_is_given_after_a_buckets_deletion_is_not_for_that_bucket(self):
        self.put("master", b"final")
        self.delete("master")
        owner = Editor("--scope", self.bucket)
        self.s3.delete_bucket(Bucket=self.bucket)
        newcomer = Editor("--scope", self.bucket).token
        self.assertEqual((self.api("hidden", token=newcomer)["versions"], self.api("undelete", [], newcomer)), ([], 403))
        self.assertEqual(self.undelete(token=owner.token), {"master": "restore"})

    def test_a_scoped_token_restores_the_blob_that_it_has_dropped_and_no_other(self):
        ada, bob = (Editor("--scope", self.bucket).token for _ in range(2))
        upload = urllib.request.Request(f"{CLUSTER['gateways'][0]}/v1/blobs", self.bucket.encode(), {"authorization": f"Bearer {ada}"}, method="PUT")
        with urllib.request.urlopen(upload):
            blob = b3sum(self.bucket.encode())
        for command, token, works in ("rm", ada, True), ("restore", bob, False), ("restore", ada, True), ("stat", ada, True):
            ran = subprocess.run(["shardtide", command, blob], env=os.environ | {"SHARDTIDE_TOKEN": token}, capture_output=True, check=False)
            self.assertEqual(ran.returncode == 0, works, ran)

    def test_a_key_that_has_changed_since_the_plan_is_left_alone(self):
        self.put("master", b"old")
        self.delete("master")
        [hidden] = self.api("hidden")["versions"]
        self.put("master", b"new")
        wanted = {"key": "master", "version": hidden["version"]}
        others = [wanted | {"key": key} for key in ("other", "\0", "x" * 5000)]
        self.assertEqual(self.api("undelete", [wanted, *others]), ["changed", "gone", "gone", "gone"])
        self.assertEqual((self.api("undelete", [wanted] * 101), self.read("master")), (400, b"new"))
        self.assertEqual((self.api("hidden?prefix=%00")["versions"], self.api("hidden?after_key=a")), ([], 400))

    def test_pages_and_batches_of_the_longest_keys_leave_none_out(self):
        keys = [f"{n:03}".ljust(1024, "\x01") for n in range(150)]
        self.put("source", b"master")

        def write_twice(key):
            for cut in "rough", "final":
                source = f"{self.bucket}/source"
                self.s3.copy_object(**self.at(key), CopySource=source, MetadataDirective="REPLACE", Metadata={"cut": cut})
            self.delete(key)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(write_twice, keys))
            self.assertEqual(self.undelete(), dict.fromkeys(keys, "restore"))
            cuts = set(pool.map(lambda key: self.other.head_object(**self.at(key))["Metadata"]["cut"], keys))
        self.assertEqual(cuts, {"final"})

    def test_it_is_the_remedy_for_a_retry_that_has_no_id(self):
        """As rclone's have none. To a server they are new calls (tools-11)."""
        tool = Editor()
        for method, body, step in ("PUT", b"draft", "replace"), ("DELETE", b"", "restore"):

            def call(method=method, body=body):
                request = Signed(method, f"/{self.bucket}/{method}", sha256(body), key=tool.key)
                self.assertLess(request.send(body)[0], 300)

            call()
            self.put(method, b"master")
            time.sleep(1.1)
            call()
            self.assertEqual(self.undelete("--by", tool.name, prefix=method), {method: step})
            self.assertEqual(self.read(method), b"master")

    def test_and_for_a_first_try_that_follows_an_edit_by_its_own_token(self):
        """It has its retry's signature (fourth-1b). On a busy machine it may be late enough to be refused."""
        self.put("master", b"draft")
        path = f"/{self.bucket}/master"
        delete = Signed("DELETE", path, sha256(b""))
        self.assertEqual(delete.send()[0], 204)
        self.put("master", b"final")
        if delete.send()[0] == 503:
            self.delete("master")
        self.assertEqual((self.keys(), self.undelete(), self.read("master")), ([], {"master": "restore"}, b"final"))


unittest.main()
