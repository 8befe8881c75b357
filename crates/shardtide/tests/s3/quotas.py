"""Usage and quotas, through the command line, HTTP and S3."""

import http.client
import json
import os
import subprocess
import tempfile
import unittest
from urllib.parse import urlsplit

import boto3
from botocore.exceptions import ClientError
from privileges import Holder, unique
from rig import CLUSTER, MIB, S3, Case, b3sum, shardtide
from rights import Member, allowed, group, refusal, soon

STATES = ["current", "noncurrent", "hidden", "unfinished"]


def usage(account):
    report = shardtide("usage", account)
    assert not report["is_counting"]
    return {state: (it[state]["objects"], it[state]["bytes"]) for it in report["accounts"] for state in STATES if it[state]["objects"]}


def limit(account, size, *flags):
    shardtide("quota", "set", account, str(size), *flags)


class Quotas(Case):
    def over(self, call, *args, **named):
        self.refused("QuotaExceeded", call, *args, **named)

    def versioning(self, status):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def begin(self, key, s3=None):
        return self.at(key) | {"UploadId": (s3 or self.s3).create_multipart_upload(**self.at(key))["UploadId"]}

    def test_each_name_counts_once_in_the_state_that_it_is_in(self):
        self.put("a", bytes(1))
        self.put("a", bytes(20))
        self.s3.copy_object(**self.at("copy"), CopySource=self.at("a"))
        self.assertEqual(usage(self.bucket), {"current": (2, 40), "hidden": (1, 1)})
        self.versioning("Enabled")
        newest = self.put("a", bytes(300))["VersionId"]
        self.s3.delete_object(**self.at("copy"))
        self.assertEqual(usage(self.bucket), {"current": (1, 300), "noncurrent": (2, 40), "hidden": (1, 1)})
        self.s3.delete_object(**self.at("a"), VersionId=newest)
        self.versioning("Suspended")
        self.put("a", bytes(4000))
        self.assertEqual(usage(self.bucket), {"current": (1, 4000), "noncurrent": (1, 20), "hidden": (3, 321)})

    def test_an_upload_counts_by_its_parts_until_it_ends(self):
        done, aborted = self.begin("a"), self.begin("b")
        for upload, size in [(done, 7), (aborted, 100), (done, 20)]:
            etag = self.s3.upload_part(**upload, PartNumber=1, Body=bytes(size))["ETag"]
        self.assertEqual(usage(self.bucket), {"unfinished": (2, 120)})
        self.s3.complete_multipart_upload(**done, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        self.s3.abort_multipart_upload(**aborted)
        self.assertEqual(usage(self.bucket), {"current": (1, 20)})

    def test_a_full_bucket_refuses_every_way_in_and_deleting_makes_room(self):
        limit(self.bucket, 1000)
        self.put("a", bytes(1000))
        self.over(self.put, "b", b"x")
        self.over(self.s3.copy_object, **self.at("b"), CopySource=self.at("a"))
        self.over(self.s3.upload_part, **self.begin("b"), PartNumber=1, Body=b"x")
        self.assertIn("the bucket's quota of 1.0 kB", refusal("put", __file__, "--to", f"s3://{self.bucket}/b"))
        self.s3.delete_object(**self.at("a"))
        self.put("b", bytes(1000))
        self.s3.delete_object(**self.at("b"))
        self.over(self.put, "c", b"x")
        Holder("write").run("undelete", f"s3://{self.bucket}", "--yes")
        self.assertEqual(self.keys(), ["a", "b"])
        shardtide("quota", "clear", self.bucket)
        self.put("c", b"x")

    def test_no_sdk_tries_again_and_a_large_put_is_refused_before_its_bytes(self):
        limit(self.bucket, 1000)
        keys = {"aws_access_key_id": S3["access_key"], "aws_secret_access_key": S3["secret_key"]}
        with self.assertRaises(ClientError) as refused:
            boto3.client("s3", endpoint_url=S3["endpoints"][0], **keys).put_object(**self.at("a"), Body=bytes(1001))
        self.assertEqual(refused.exception.response["ResponseMetadata"]["RetryAttempts"], 0)
        link = urlsplit(self.s3.generate_presigned_url("put_object", self.at("a")))
        connection = http.client.HTTPConnection(link.netloc, timeout=100)
        self.addCleanup(connection.close)
        connection.request("PUT", f"{link.path}?{link.query}", headers={"content-length": str(1 << 30), "expect": "100-continue"})
        self.assertIn(b"QuotaExceeded", connection.getresponse().read())
        with tempfile.NamedTemporaryFile() as file:
            file.truncate(200 * MIB)
            ada = Holder("write")
            self.assertIn("quota", refusal("put", file.name, "--to", f"s3://{self.bucket}/a", "--token", ada.token))
        self.assertEqual(usage(f"token:{ada.name}"), {})

    def test_what_takes_anothers_place_needs_only_the_difference(self):
        limit(self.bucket, 1000)
        self.put("a", bytes(900))
        upload = self.begin("a")
        parts = [{"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=bytes(1000))["ETag"]}]
        self.over(self.s3.upload_part, **upload, PartNumber=2, Body=b"x")
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual(usage(self.bucket), {"current": (1, 1000), "hidden": (1, 900)})

    def test_the_retry_of_a_put_that_has_filled_its_bucket_is_not_refused(self):
        self.versioning("Enabled")
        limit(self.bucket, 2 * MIB)
        headers = {"amz-sdk-invocation-id": unique()}

        def as_one_call(request, **_):
            for name, value in headers.items():
                del request.headers[name]
                request.headers[name] = value

        self.s3.meta.events.register_last("before-send.s3.PutObject", as_one_call)
        versions = set()
        for number in [1, 2]:
            headers["amz-sdk-request"] = f"attempt={number}; max=3"
            versions.add(self.put("a", bytes(2 * MIB))["VersionId"])
        self.assertEqual((len(versions), usage(self.bucket)), (1, {"current": (1, 2 * MIB)}))

    def test_a_token_fills_the_cluster_with_no_nameless_blob_whatever_it_drops(self):
        ada, blobs = Holder("write", f"{self.bucket}/own/"), [os.urandom(100) for _ in range(3)]
        limit(f"token:{ada.name}", 100)
        self.assertEqual([ada.api("PUT /v1/blobs", blobs[it])[0] for it in [0, 0, 1]], [201, 201, 403])
        self.assertEqual(ada.api(f"PUT /v1/uploads/{b3sum(blobs[1])}/parts/1", blobs[1])[0], 403)
        self.over(ada.s3.put_object, **self.at("own/a"), Body=b"x")
        for dropped, next, status in [(0, 1, 201), (1, 2, 403)]:
            ada.api(f"DELETE /v1/blobs/{b3sum(blobs[dropped])}")
            self.assertEqual(ada.api("PUT /v1/blobs", blobs[next])[0], status)
        self.assertEqual(usage(f"token:{ada.name}"), {"hidden": (2, 200)})
        for blob in blobs[:2]:
            self.assertEqual(ada.api(f"PUT /v1/blobs/{b3sum(blob)}/hold")[0], 200)
        self.assertEqual(usage(f"token:{ada.name}"), {"current": (2, 200)})

    def test_the_parts_of_a_put_need_only_the_room_that_it_will_add(self):
        with tempfile.NamedTemporaryFile() as file:
            def put(holder, *where, is_new=False):
                if is_new:
                    file.seek(0)
                    file.write(os.urandom(25 * MIB))
                env = os.environ | {"SHARDTIDE_TOKEN": holder.token}
                return subprocess.run(["shardtide", "put", file.name, *where], env=env, check=False, capture_output=True, text=True)

            for nth, (role, is_named) in enumerate([("upload", True), ("upload", False), ("write", True)]):
                ada, where = Holder(role, self.bucket), [f"--to=s3://{self.bucket}/é {nth}"] * is_named
                limit(f"token:{ada.name}", 49 * MIB)
                for is_new in [True, role == "write"]:
                    self.assertEqual(put(ada, *where, is_new=is_new).returncode, 0, role)
            # With no name it replaces nothing.
            refused = put(ada, is_new=True).stderr
            ada.run(*refused.split("`")[1].split()[1:])
        self.assertEqual(usage(f"token:{ada.name}"), {"current": (1, 25 * MIB), "hidden": (1, 25 * MIB)})

    def test_a_blob_of_many_stripes_is_judged_by_its_whole_size(self):
        ada = Holder("write")
        limit(f"token:{ada.name}", 40 * MIB)
        self.assertEqual([ada.api("PUT /v1/blobs", os.urandom(40 * MIB + it))[0] for it in [1, 0]], [403, 201])

    def test_a_project_shares_its_quota_and_keeps_its_bytes_when_an_editor_moves(self):
        one, two = (group(f"write:{self.bucket}/{it}/", name=f"{it}{unique()}") for it in "ab")
        ada, bo = Member(one), Member(one, two)
        limit(f"group:{one}", 100)
        ada.s3.put_object(**self.at("a/1"), Body=bytes(100))
        self.over(bo.s3.put_object, **self.at("a/2"), Body=b"x")
        self.assertEqual([it.api("PUT /v1/blobs", bytes(7))[0] for it in (ada, bo)], [403, 201])
        shardtide("token", "edit", ada.name, "--remove-group", one, "--add-group", two)
        allowed(ada, f"write:{self.bucket}/b/")
        ada.s3.put_object(**self.at("b/1"), Body=bytes(1000))
        self.assertEqual([usage(f"group:{it}") for it in (one, two)], [{"current": (1, 100)}, {"current": (2, 1007)}])
        self.assertEqual({it["name"] for it in json.loads(ada.run("usage", "--json"))["accounts"]}, {ada.name, two})

    def test_no_writer_sheds_a_quota_by_making_its_bucket_again(self):
        ada = Holder("write", self.bucket)
        limit(self.bucket, 0)
        ada.s3.delete_bucket(Bucket=self.bucket)
        ada.s3.create_bucket(Bucket=self.bucket)
        self.over(ada.s3.put_object, **self.at("a"), Body=b"x")

    def test_a_writers_undeletes_end_too_but_not_an_admins(self):
        ada, undelete = Holder("write"), ["undelete", f"s3://{self.bucket}", "--yes"]
        limit(self.bucket, "1GB", "--objects=1")
        self.put("a")
        for _ in range(3):
            self.s3.delete_object(**self.at("a"))
            ada.run(*undelete)
        self.s3.delete_object(**self.at("a"))
        self.assertIn("quota", refusal(*undelete, "--token", ada.token))
        Holder("admin").run(*undelete)
        self.assertEqual(self.keys(), ["a"])

    def test_names_stay_text_in_the_metrics(self):
        name = f'a"}} 1\\ {unique()}'
        Holder("write", name=name).api("PUT /v1/blobs", bytes(5))
        limit(f"token:{name}", "1kB")
        url = next(it["metrics"] for it in CLUSTER["processes"] if it["role"] == "coordinator")
        labels = f'kind="token",name={json.dumps(name)}'
        for line in [f'shardtide_usage_bytes{{{labels},state="current"}} 5', f"shardtide_quota_bytes{{{labels}}} 1000"]:
            soon(lambda line=line: line in subprocess.check_output(["curl", "-s", url], text=True))

    def test_slips_are_refused(self):
        for words, args in [
            ("only a whole bucket", ["set", f"{self.bucket}/day/", "1GB"]),
            ("no token is called nil", ["set", "token:nil", "1GB"]),
            ("no group is called nil", ["set", "group:nil", "1GB"]),
            ("group:NAME", ["set", "user:ada", "1GB"]),
            ("invalid value", ["set", self.bucket, "much"]),
            ("has no quota", ["clear", self.bucket]),
        ]:
            self.assertIn(words, refusal("quota", *args))


if __name__ == "__main__":
    unittest.main()
