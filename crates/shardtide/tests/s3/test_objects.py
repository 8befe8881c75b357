"""Buckets, objects and listings, through boto3."""

import hashlib
import os
import random
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from botocore.exceptions import ClientError
from rig import Case, b3sum, content_id, shardtide


class Objects(Case):
    def test_a_bucket_goes_only_when_it_is_empty(self):
        bucket = {"Bucket": self.bucket}
        self.other.head_bucket(**bucket)
        listed = self.other.list_buckets(Prefix=self.bucket)["Buckets"]
        self.assertEqual([found["Name"] for found in listed], [self.bucket])
        self.refused("BucketAlreadyOwnedByYou", self.other.create_bucket, **bucket)
        self.put("a")
        upload = self.s3.create_multipart_upload(**self.at("b"))["UploadId"]
        self.refused("BucketNotEmpty", self.other.delete_bucket, **bucket)
        self.s3.delete_object(**self.at("a"))
        self.other.delete_bucket(**bucket)
        self.refused("404", self.s3.head_bucket, **bucket)
        self.refused("NoSuchBucket", self.put, "a")
        self.refused("NoSuchBucket", self.read, "a")
        self.refused("NoSuchBucket", self.keys)
        self.s3.create_bucket(**bucket)
        self.refused("NoSuchUpload", self.s3.list_parts, **self.at("b"), UploadId=upload)

    def test_an_object_comes_back_with_all_that_was_said_of_it(self):
        data = os.urandom(300_000)
        said = {"ContentType": "video/mp4", "CacheControl": "no-store", "Metadata": {"reel": "7"}}
        saved = self.put("a", data, **said)
        self.assertEqual(saved["ETag"], f'"{hashlib.md5(data).hexdigest()}"')
        for ask in self.other.get_object, self.other.head_object:
            found = ask(**self.at("a"), ChecksumMode="ENABLED")
            expected = said | {name: saved[name] for name in ("ETag", "ChecksumCRC32")}
            self.assertEqual({name: found[name] for name in expected}, expected)
            self.assertEqual((found["ContentLength"], content_id(found)), (len(data), b3sum(data)))
        self.assertEqual(self.read("a"), data)
        other = self.s3.get_object(**self.at("a"), ResponseContentType="text/plain")
        self.assertEqual(other["ContentType"], "text/plain")
        self.assertEqual(shardtide("stat", b3sum(data))["names"], [f"{self.bucket}/a"])
        self.refused("NoSuchKey", self.read, "b")

    def test_ranges(self):
        self.put("a", b"0123456789")
        for asked, part in ("2-4", b"234"), ("7-", b"789"), ("-2", b"89"), ("8-99", b"89"):
            self.assertEqual(self.read("a", Range=f"bytes={asked}"), part)
        head = self.s3.head_object(**self.at("a"), Range="bytes=2-4")
        self.assertEqual((head["ContentLength"], head["ResponseMetadata"]["HTTPStatusCode"]), (3, 206))
        self.refused("InvalidRange", self.read, "a", Range="bytes=10-")
        self.put("empty")
        self.assertEqual(self.read("empty"), b"")

    def test_conditional_reads(self):
        etag = self.put("a", b"1")["ETag"]
        now = self.s3.head_object(**self.at("a"))["LastModified"]
        before = now - timedelta(seconds=1)
        self.read("a", IfMatch=etag, IfUnmodifiedSince=before)
        self.read("a", IfNoneMatch='"x"', IfModifiedSince=now)
        self.read("a", IfModifiedSince=before, IfUnmodifiedSince=now)
        self.refused("PreconditionFailed", self.read, "a", IfMatch='"x"')
        self.refused("PreconditionFailed", self.read, "a", IfUnmodifiedSince=before)
        self.refused("304", self.read, "a", IfNoneMatch=etag)
        self.refused("304", self.read, "a", IfModifiedSince=now)

    def test_of_racing_conditional_writes_exactly_one_wins(self):
        def write(number, condition):
            try:
                body = f"{number} {condition}".encode()
                etag = [self.s3, self.other][number % 2].put_object(**self.at("a"), Body=body, **condition)
                return body, etag["ETag"]
            except ClientError as refusal:
                self.assertEqual(refusal.response["Error"]["Code"], "PreconditionFailed")

        self.refused("NoSuchKey", self.put, "a", IfMatch='"x"')
        condition = {"IfNoneMatch": "*"}
        for _ in range(3):
            with ThreadPoolExecutor(8) as pool:
                [(body, etag)] = filter(None, pool.map(write, range(8), [condition] * 8))
            self.assertEqual(self.read("a"), body)
            condition = {"IfMatch": etag}
        self.refused("PreconditionFailed", self.s3.delete_object, **self.at("a"), IfMatch='"x"')
        self.s3.delete_object(**self.at("a"), **condition)
        self.assertEqual(self.keys(), [])

    def test_a_copy_is_another_name_for_the_same_blob(self):
        saved = self.put("a b+c", os.urandom(1000), Metadata={"reel": "1"})
        copy = lambda key, **more: self.other.copy_object(**self.at(key), CopySource=self.at("a b+c"), **more)
        self.assertEqual(content_id(copy("same")), content_id(saved))
        copy("new", MetadataDirective="REPLACE", Metadata={"reel": "2"})
        self.refused("InvalidRequest", copy, "a b+c")
        self.refused("PreconditionFailed", copy, "no", CopySourceIfNoneMatch=saved["ETag"])
        self.s3.delete_object(**self.at("a b+c"))
        self.refused("NoSuchKey", copy, "no")
        reels = [self.s3.head_object(**self.at(key))["Metadata"]["reel"] for key in self.keys()]
        self.assertEqual(reels, ["2", "1"])
        self.assertEqual(len(shardtide("stat", content_id(saved))["names"]), 2)

    def test_a_copy_onto_itself_undoes_no_put(self):
        def touch():
            try:
                self.other.copy_object(**self.at("k"), CopySource=self.at("k"), MetadataDirective="REPLACE")
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "ServiceUnavailable")

        def touch_until(put):
            while not put.done():
                touch()

        self.put("k", b"first")
        with ThreadPoolExecutor(5) as pool:
            for number in range(20):
                put = pool.submit(self.put, "k", b"%d" % number)
                list(pool.map(touch_until, [put] * 4))
                self.assertEqual(self.s3.head_object(**self.at("k"))["ETag"], put.result()["ETag"])

    def test_odd_keys_are_kept_apart_and_deleted_together(self):
        keys = ["a//b", "a/./b", "a/../b", "/a", "a/", " a ", "a+b", "a%20b", "a?b#c", "<&>", "ü/😀", "x" * 1024]
        for key in keys + ["line\nend\x01"]:
            self.put(key, key.encode())
            self.assertEqual(self.read(key), key.encode())
        self.s3.delete_object(**self.at("line\nend\x01"))
        self.assertEqual(self.keys(), sorted(keys, key=str.encode))
        doomed = [{"Key": key} for key in keys + ["absent"]]
        answer = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": doomed})
        self.assertEqual((answer["Deleted"], self.keys()), (doomed, []))

    def test_each_listing_agrees_with_a_plain_one(self):
        dice = random.Random(1)
        keys = sorted({"".join(dice.choices("ab/+é", k=dice.randint(1, 5))) for _ in range(120)})
        self.put("seed")
        for key in keys:
            self.s3.copy_object(**self.at(key), CopySource=self.at("seed"))
            self.s3.create_multipart_upload(**self.at(key))
        self.s3.delete_object(**self.at("seed"))
        lists = {
            "list_objects": "Contents",
            "list_objects_v2": "Contents",
            "list_object_versions": "Versions",
            "list_multipart_uploads": "Uploads",
        }
        for prefix, delimiter, size in ("", "", 50), ("", "/", 7), ("a", "/", 1), ("b/", "+", 3), ("", "a/", 999), ("z", "/", 5):
            expected = set()
            for key in filter(lambda key: key.startswith(prefix), keys):
                head, found, _ = key[len(prefix) :].partition(delimiter or "\0")
                expected.add(prefix + head + found)
            for call, field in lists.items():
                asked = {"Prefix": prefix, "Delimiter": delimiter, "PaginationConfig": {"PageSize": size}}
                listed = []
                for page in self.other.get_paginator(call).paginate(Bucket=self.bucket, **asked):
                    entries = [entry["Key"] for entry in page.get(field, [])]
                    entries += [folder["Prefix"] for folder in page.get("CommonPrefixes", [])]
                    self.assertLessEqual(len(entries), size)
                    listed += sorted(entries)
                self.assertEqual(listed, sorted(expected), (call, prefix, delimiter))
        later = self.s3.list_objects_v2(Bucket=self.bucket, StartAfter=keys[-2])["Contents"]
        self.assertEqual([entry["Key"] for entry in later], keys[-1:])
