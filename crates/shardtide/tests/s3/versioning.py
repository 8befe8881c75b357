"""Versioning, Object Lock, tags and lifecycle rules, as S3's documentation gives them."""

import random
import re
import unittest
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from time import sleep

from botocore.exceptions import ClientError
from privileges import Holder
from rig import Case, Signed, client, content_id, sha256, shardtide


def after(**time):
    return datetime.now(UTC).replace(microsecond=0) + timedelta(**time)


def tags(**pairs):
    return [{"Key": key, "Value": value} for key, value in pairs.items()]


class Versioned(Case):
    def turn(self, status):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def delete(self, key, **more):
        return self.s3.delete_object(**self.at(key), **more)

    def pages(self, **more):
        return self.other.get_paginator("list_object_versions").paginate(Bucket=self.bucket, **more)

    def listed(self, **more):
        """One a page, since boto3 loses the order between versions and markers."""
        entries = [it for page in self.pages(MaxKeys=1, **more) for it in page.get("Versions", page.get("DeleteMarkers", []))]
        return [(it["Key"], it["VersionId"], it["IsLatest"], it.get("Size")) for it in entries]

    def refusal(self, call, **named):
        with self.assertRaises(ClientError) as refusal:
            call(**named)
        answer = refusal.exception.response["ResponseMetadata"]
        return answer["HTTPStatusCode"], *map(answer["HTTPHeaders"].get, ["x-amz-delete-marker", "x-amz-version-id"])


class Versions(Versioned):
    def test_random_edits_agree_with_a_plain_list(self):
        draw, status = random.Random(1), None
        model = {key: [] for key in ["a", "a\x01", "a/b", "a/c", "b"]}
        for size in range(300):
            key, action = draw.choice(list(model)), draw.randrange(10)
            if action == 0 and size > 20:
                self.turn(status := draw.choice(["Enabled", "Enabled", "Suspended"]))
            elif action < 4 and model[key]:
                version, gone = model[key].pop(draw.choice([0, draw.randrange(len(model[key]))]))
                answer = self.delete(key, VersionId=version)
                self.assertEqual((answer["VersionId"], "DeleteMarker" in answer), (version, gone is None))
            else:
                answer = self.put(key, bytes(size)) if action < 8 else self.delete(key)
                version = answer.get("VersionId", "null")
                self.assertEqual(version != "null", status == "Enabled")
                new = [(version, size)] if action < 8 else [(version, None)] if status else []
                model[key] = new + [it for it in model[key] if it[0] != version]
            if size % 20 == 19:
                expected = [(key, it, nth == 0, size) for key in model for nth, (it, size) in enumerate(model[key])]
                self.assertEqual(self.listed(), expected)
                self.assertEqual(self.listed(Delimiter="/"), [it for it in expected if "/" not in it[0]])
                self.assertEqual(self.listed(Prefix="a/"), [it for it in expected if "/" in it[0]])
                self.assertEqual(self.keys(), [key for key, _, latest, size in expected if latest and size is not None])
        for key, version, _, size in expected:
            if size is not None:
                self.assertEqual(self.read(key, VersionId=version), bytes(size))

    def test_a_marker_is_404_or_405_and_says_so(self):
        self.assertNotIn("VersionId", self.put("a", b"old") | self.s3.head_object(**self.at("a")))
        self.turn("Enabled")
        self.assertEqual(self.s3.head_object(**self.at("a"))["VersionId"], "null")
        marker = self.delete("a")["VersionId"]
        for call in self.s3.get_object, self.s3.head_object, self.s3.get_object_tagging, self.s3.delete_object_tagging:
            self.assertEqual(self.refusal(call, **self.at("a")), (404, "true", marker))
            self.assertEqual(self.refusal(call, **self.at("a"), VersionId=marker), (405, "true", marker))
        self.refused("NoSuchKey", self.s3.copy_object, **self.at("b"), CopySource=self.at("a"))
        self.refused("InvalidRequest", self.s3.copy_object, **self.at("b"), CopySource=self.at("a") | {"VersionId": marker})
        self.refused("NoSuchVersion", self.read, "b", VersionId=marker)
        self.refused("InvalidArgument", self.read, "a", VersionId="7")
        self.refused("InvalidArgument", self.delete, "a", VersionId="7")
        self.refused("InvalidArgument", self.s3.list_object_versions, Bucket=self.bucket, VersionIdMarker=marker)
        self.refused("MalformedXML", self.turn, "Disabled")
        self.turn("Suspended")
        self.refused("AccessDenied", Holder("add").s3.put_object, **self.at("a"))
        self.delete("a", VersionId=marker)
        self.assertEqual(self.read("a"), b"old")

    def test_a_page_has_versions_and_markers_in_one_order(self):
        self.turn("Enabled")
        made = {key: [it["VersionId"] for it in (self.put(key), self.delete(key), self.put(key), self.delete(key))] for key in "ab"}
        link = client(signature_version="s3v4").generate_presigned_url("list_object_versions", {"Bucket": self.bucket})
        with urllib.request.urlopen(link) as page:
            self.assertEqual(re.findall(r"<VersionId>(\w+)", page.read().decode()), made["a"][::-1] + made["b"][::-1])

    def test_a_marker_is_dated_before_an_upload_that_ends_after_it(self):
        self.turn("Enabled")
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]}
        sleep(1.1)
        self.delete("a")
        self.delete("a")
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        self.put("a")
        self.put("a")
        for size in 1, 1000:
            pages = list(self.pages(MaxKeys=size))
            versions, markers = ([it["LastModified"] for page in pages for it in page.get(kind, [])] for kind in ("Versions", "DeleteMarkers"))
            self.assertLess(max(markers), min(versions))

    def test_a_listing_goes_on_after_a_null_version_that_has_been_removed(self):
        made = []
        for status in "Enabled", "Suspended", "Enabled":
            self.turn(status)
            made.append(self.put("a").get("VersionId", "null"))
        seen = []
        for page in self.pages(MaxKeys=2):
            seen += [it["VersionId"] for it in page["Versions"]]
            self.delete("a", VersionId="null")
        self.assertEqual(seen, made[::-1])

    def test_a_removed_versions_date_does_not_pass_for_the_one_that_comes_back(self):
        self.turn("Enabled")
        for key, pause in ("a", 0), ("b", 1.1):
            dates, made = [], []
            for body in b"good", b"bad", b"worse":
                made.append(self.put(key, body)["VersionId"])
                dates.append(self.s3.head_object(**self.at(key))["LastModified"])
                sleep(pause if body == b"good" else 1.1)
            for version in made[1:]:
                self.delete(key, VersionId=version)
            for date in dates[1:]:
                self.assertEqual(self.read(key, IfModifiedSince=date), b"good")
                self.refused("PreconditionFailed", self.read, key, IfUnmodifiedSince=date)
            self.assertEqual(self.read(key, VersionId=made[0], IfUnmodifiedSince=dates[1]), b"good")
            date = self.s3.head_object(**self.at(key))["LastModified"]
            self.assertGreater(date, dates[2])
            self.assertEqual(self.s3.list_objects_v2(Bucket=self.bucket, Prefix=key)["Contents"][0]["LastModified"], date)
            self.assertEqual(self.read(key, IfUnmodifiedSince=date), b"good")
            self.assertEqual(self.s3.head_object(**self.at(key), VersionId=made[0])["LastModified"], dates[0])

    def test_a_version_keeps_its_date_if_only_a_marker_has_covered_it(self):
        self.turn("Enabled")
        self.put("a", b"good")
        date = self.s3.head_object(**self.at("a"))["LastModified"]
        sleep(1.1)
        self.delete("a", VersionId=self.delete("a")["VersionId"])
        self.assertEqual(self.s3.head_object(**self.at("a"), IfUnmodifiedSince=date)["LastModified"], date)

    def test_a_blobs_names_tell_a_noncurrent_version_from_its_key(self):
        self.turn("Enabled")
        draft, master = (self.put("a", self.bucket + cut) for cut in ("draft", "master"))
        names = [shardtide("stat", content_id(it))["names"] for it in (draft, master)]
        self.assertEqual(names, [[f"{self.bucket}/a?versionId={draft['VersionId']}"], [f"{self.bucket}/a"]])

    def test_a_bucket_is_emptied_while_it_is_listed(self):
        self.put("a")
        self.turn("Enabled")
        for key in ["a", "b/1", "b/2", "c"] * 3:
            self.put(key)
            self.delete(key)
        folders = [it["Prefix"] for page in self.pages(Delimiter="/", MaxKeys=2) for it in page.get("CommonPrefixes", [])]
        self.assertEqual(folders, ["b/"])
        self.assertNotIn("CommonPrefixes", self.s3.list_objects_v2(Bucket=self.bucket, Delimiter="/"))
        for page in self.pages(MaxKeys=1):
            self.refused("BucketNotEmpty", self.s3.delete_bucket, Bucket=self.bucket)
            [it] = page.get("Versions", page.get("DeleteMarkers"))
            self.assertTrue(it["IsLatest"])
            doomed = {"Key": it["Key"], "VersionId": it["VersionId"]}
            marker = {} if "Size" in it else {"DeleteMarker": True, "DeleteMarkerVersionId": it["VersionId"]}
            self.assertEqual(self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [doomed]})["Deleted"], [doomed | marker])
        self.refused("AccessDenied", Holder("write").s3.delete_bucket, Bucket=self.bucket)
        self.s3.delete_bucket(Bucket=self.bucket)
        Holder("write").api(f"POST /v1/buckets/{self.bucket}/undelete", [])
        self.assertEqual(self.s3.get_bucket_versioning(Bucket=self.bucket)["Status"], "Enabled")
        self.s3.delete_bucket(Bucket=self.bucket)
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertNotIn("Status", self.s3.get_bucket_versioning(Bucket=self.bucket))

    def test_copies_and_uploads_in_parts_name_their_versions(self):
        self.turn("Enabled")
        old = self.at("a") | {"VersionId": self.put("a", b"old")["VersionId"]}
        self.put("a", b"new")
        copy = self.s3.copy_object(**self.at("a"), CopySource=old)
        self.assertEqual((copy["CopySourceVersionId"], copy["VersionId"]), (old["VersionId"], self.listed()[0][1]))
        upload = self.at("b") | {"UploadId": self.s3.create_multipart_upload(**self.at("b"))["UploadId"]}
        part = self.s3.upload_part_copy(**upload, PartNumber=1, CopySource=old)
        self.assertEqual(part["CopySourceVersionId"], old["VersionId"])
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
        [version] = {self.s3.complete_multipart_upload(**upload, MultipartUpload=parts)["VersionId"] for _ in range(2)}
        self.assertEqual((self.read("a"), self.read("b", VersionId=version), len(self.listed())), (b"old", b"old", 4))

    def test_a_retry_makes_no_version_and_every_other_call_does(self):
        self.turn("Enabled")
        for method in "PUT", "DELETE":
            call = {"amz-sdk-invocation-id": str(uuid.uuid4())}
            for nth in 1, 2:
                Signed(method, f"/{self.bucket}/a", sha256(b""), call | {"amz-sdk-request": f"attempt={nth}"}).send()
        self.assertEqual([size for *_, size in self.listed()], [None, 0])
        made = set(ThreadPoolExecutor(4).map(lambda _: self.put("b", b"same")["VersionId"], range(12)))
        self.assertEqual((len(made), made), (12, {it[1] for it in self.listed(Prefix="b")}))

    def test_undelete_undoes_a_marker_and_a_removal_by_id(self):
        self.turn("Enabled")
        ada, master = Holder("write", self.bucket), self.put("a", self.bucket)
        self.put("b", b"other")
        ada.s3.delete_object(**self.at("a"))
        self.assertEqual(ada.api(f"GET /v1/blobs/{content_id(master)}")[0], 200)
        ada.s3.delete_object(**self.at("a"), VersionId=master["VersionId"])
        ada.s3.delete_object(**self.at("b"))
        ada.run("undelete", f"s3://{self.bucket}", "--by", ada.name, "--yes")
        self.assertEqual((self.read("a").decode(), self.read("b")), (self.bucket, b"other"))


class Locks(Versioned):
    def configure(self, **default):
        rule = {"Rule": {"DefaultRetention": default}} if default else {}
        self.s3.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"} | rule)

    def locked(self, mode, **time):
        self.turn("Enabled")
        self.configure()
        made = self.put("a", b"master", ObjectLockMode=mode, ObjectLockRetainUntilDate=after(**time))
        return self.at("a") | {"VersionId": made["VersionId"]}

    def test_they_need_a_bucket_that_has_them_and_that_needs_versioning(self):
        self.put("a", ObjectLockLegalHoldStatus="OFF")
        self.refused("ObjectLockConfigurationNotFoundError", self.s3.get_object_lock_configuration, Bucket=self.bucket)
        for call in self.s3.put_object, self.s3.create_multipart_upload:
            self.refused("InvalidRequest", call, **self.at("a"), ObjectLockLegalHoldStatus="ON")
        self.refused("InvalidRequest", self.s3.put_object_legal_hold, **self.at("a"), LegalHold={"Status": "ON"})
        self.refused("InvalidRequest", self.s3.get_object_retention, **self.at("a"))
        self.refused("InvalidBucketState", self.configure)
        self.turn("Enabled")
        self.configure()
        self.turn("Enabled")
        self.refused("InvalidBucketState", self.turn, "Suspended")
        self.refused("NoSuchObjectLockConfiguration", self.s3.get_object_retention, **self.at("a"))
        self.s3.put_object_legal_hold(**self.at("a"), LegalHold={"Status": "ON"})
        self.refused("AccessDenied", self.delete, "a", VersionId="null")

    def test_nonsense_is_refused(self):
        version = self.locked("GOVERNANCE", days=1)
        self.refused("MalformedXML", self.configure, Mode="GOVERNANCE", Days=1, Years=1)
        self.refused("MalformedXML", self.configure, Mode="governance", Days=1)
        for period in {"Days": 0}, {"Years": -1}, {"Years": 101}, {"Years": 2**31 - 1}:
            self.refused("InvalidArgument", self.configure, Mode="GOVERNANCE", **period)
        self.refused("InvalidArgument", self.put, "b", ObjectLockMode="GOVERNANCE")
        for mode, until in ("GOVERNANCE", "1960-01-01"), ("COMPLIANCE", "9999-12-31"), ("OTHER", "2090-01-01"):
            self.refused("InvalidArgument", self.put, "b", ObjectLockMode=mode, ObjectLockRetainUntilDate=until)
        self.refused("MalformedXML", self.s3.put_object_retention, **version, Retention={"Mode": "GOVERNANCE"})
        self.refused("MalformedXML", self.s3.put_object_legal_hold, **version, LegalHold={"Status": "on"})
        self.assertEqual(self.keys(), ["a"])

    def test_compliance_can_only_be_lengthened_and_no_further_than_the_cluster_allows(self):
        version = self.locked("COMPLIANCE", days=2)
        forced, retain = version | {"BypassGovernanceRetention": True}, self.s3.put_object_retention
        self.refused("AccessDenied", self.s3.delete_object, **forced)
        self.refused("AccessDenied", retain, **forced, Retention={})
        for mode, days in ("COMPLIANCE", 1), ("GOVERNANCE", 3):
            self.refused("AccessDenied", retain, **forced, Retention={"Mode": mode, "RetainUntilDate": after(days=days)})
        self.put("a", b"draft")
        self.delete("a")
        retain(**version, Retention=(longer := {"Mode": "COMPLIANCE", "RetainUntilDate": after(days=3)}))
        shardtide("settings", "longest-lock", "1s")
        self.addCleanup(shardtide, "settings", "longest-lock", "100y")
        self.refused("InvalidArgument", retain, **version, Retention=longer | {"RetainUntilDate": after(days=4)})
        self.refused("InvalidArgument", self.configure, Mode="COMPLIANCE", Days=1)
        self.refused("AccessDenied", self.s3.delete_object, **forced)
        self.assertEqual(self.other.get_object_retention(**version)["Retention"], longer)
        self.assertEqual(self.other.get_object(**version)["Body"].read(), b"master")

    def test_only_an_admin_who_asks_bypasses_governance_and_nobody_a_hold(self):
        version, ada = self.locked("GOVERNANCE", days=2), Holder("write").s3
        forced = version | {"BypassGovernanceRetention": True}
        for s3, given in (self.s3, version), (ada, forced):
            self.refused("AccessDenied", s3.delete_object, **given)
            self.refused("AccessDenied", s3.put_object_retention, **given, Retention={})
        ada.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
        self.refused("AccessDenied", self.s3.delete_object, **forced)
        self.refused("AccessDenied", ada.put_object_legal_hold, **version, LegalHold={"Status": "OFF"})
        self.s3.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
        self.assertEqual(self.other.get_object_legal_hold(**version)["LegalHold"], {"Status": "OFF"})
        self.s3.delete_object(**forced)
        self.assertEqual(self.listed(), [])

    def test_a_root_may_have_the_name_of_its_type(self):
        self.locked("GOVERNANCE", days=1)
        body = b"<ObjectLockLegalHold xmlns='http://s3.amazonaws.com/doc/2006-03-01/'><Status>ON</Status></ObjectLockLegalHold>"
        request = Signed("PUT", f"/{self.bucket}/a?legal-hold=", sha256(body))
        self.assertEqual(request.send(body.replace(b"2006", b"2007"))[0], 400)
        self.assertEqual(request.send(body), (200, None))
        self.assertEqual(self.s3.head_object(**self.at("a"))["ObjectLockLegalHoldStatus"], "ON")

    def test_a_put_of_the_same_bytes_gets_the_default_though_its_token_may_not_overwrite(self):
        ingest = Holder("add").s3
        self.turn("Enabled")
        ingest.put_object(**self.at("a"), Body=b"master")
        self.configure(Mode="COMPLIANCE", Days=1)
        version = ingest.put_object(**self.at("a"), Body=b"master")["VersionId"]
        self.refused("AccessDenied", self.delete, "a", VersionId=version)
        self.refused("AccessDenied", ingest.put_object, **self.at("a"), Body=b"others")

    def test_a_slow_upload_does_not_lengthen_its_lock(self):
        def pieces():
            for _ in range(20):
                sleep(1)
                yield bytes(100_000)

        lock = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": f"{after(seconds=15):%FT%TZ}"}
        self.turn("Enabled")
        self.configure()
        self.assertEqual(Signed("PUT", f"/{self.bucket}/a", "UNSIGNED-PAYLOAD", lock | {"content-length": "2000000"}).send(pieces())[0], 200)
        self.delete("a", VersionId=self.listed()[0][1])
        self.assertEqual(self.listed(), [])

    def test_a_lock_ends(self):
        version = self.locked("COMPLIANCE", seconds=5)
        until = self.s3.head_object(**version)["ObjectLockRetainUntilDate"]
        doomed = {"Objects": [{"Key": "a", "VersionId": version["VersionId"]}]}
        while "Errors" in self.s3.delete_objects(Bucket=self.bucket, Delete=doomed):
            self.assertLess(after(seconds=-60), until)
            sleep(0.2)
        self.assertGreaterEqual(after(), until)

    def test_the_default_is_for_each_new_version_that_asks_for_none_and_a_copy_takes_no_lock(self):
        source = self.locked("COMPLIANCE", days=9)
        self.s3.copy_object(**self.at("before"), CopySource=source)
        self.configure(Mode="GOVERNANCE", Days=2)
        rule = self.other.get_object_lock_configuration(Bucket=self.bucket)["ObjectLockConfiguration"]["Rule"]
        self.assertEqual(rule, {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 2}})
        self.s3.copy_object(**self.at("copy"), CopySource=source)
        adder = Holder("add").s3
        self.assertEqual(*(adder.put_object(**self.at("put"))["VersionId"] for _ in range(2)))
        self.refused("AccessDenied", adder.put_object, **self.at("put"), ObjectLockLegalHoldStatus="ON")
        own = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": after(days=1)}
        upload = self.at("parts") | {"UploadId": self.s3.create_multipart_upload(**self.at("parts"), **own)["UploadId"]}
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"x")["ETag"]}
        self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        self.configure()
        self.assertNotIn("ObjectLockMode", self.s3.head_object(**self.at("before")))
        for key, *expected in ("copy", "GOVERNANCE", 2), ("put", "GOVERNANCE", 2), ("parts", "COMPLIANCE", 1):
            head = self.other.head_object(**self.at(key))
            self.assertEqual([head["ObjectLockMode"], (head["ObjectLockRetainUntilDate"] - after(hours=-1)).days], expected)


class Tags(Versioned):
    def tags_of(self, key, **more):
        return self.other.get_object_tagging(**self.at(key), **more)["TagSet"]

    def test_each_version_has_its_own_and_a_change_makes_no_other(self):
        self.put("a", b"old", Tagging="cut=first+draft&empty")
        self.assertEqual(self.tags_of("a"), tags(cut="first draft", empty=""))
        self.turn("Enabled")
        self.put("a", b"new", Tagging="cut=final")
        before = self.listed()
        self.s3.put_object_tagging(**self.at("a"), VersionId="null", Tagging={"TagSet": tags(by="Zoë <&>")})
        self.assertEqual((self.tags_of("a", VersionId="null"), self.listed()), (tags(by="Zoë <&>"), before))
        self.s3.copy_object(**self.at("b"), CopySource=self.at("a"), MetadataDirective="REPLACE", Tagging="not=used")
        self.s3.copy_object(**self.at("c"), CopySource=self.at("a"), TaggingDirective="REPLACE", Tagging="x=y")
        self.s3.delete_object_tagging(**self.at("a"))
        self.assertEqual([*map(self.tags_of, "abc")], [[], tags(cut="final"), tags(x="y")])
        self.assertEqual((self.s3.get_object(**self.at("b"))["TagCount"], self.read("a")), (1, b"new"))

    def test_limits(self):
        self.put("a")
        most = tags(**{str(n) * 128: "é" * 256 for n in range(10)})
        self.s3.put_object_tagging(**self.at("a"), Tagging={"TagSet": most})
        for wrong in most + tags(a=""), tags(a="") * 2, tags(a="x" * 257), tags(**{"x" * 129: ""}), tags(**{"aws:a": ""}):
            self.refused("InvalidTag", self.s3.put_object_tagging, **self.at("a"), Tagging={"TagSet": wrong})
        self.refused("InvalidTag", self.put, "a", Tagging="a=%00")
        self.refused("NoSuchKey", self.s3.put_object_tagging, **self.at("b"), Tagging={"TagSet": []})
        self.assertEqual(self.tags_of("a"), most)

    def test_they_are_not_mended_if_they_are_not_utf8(self):
        self.refused("InvalidTag", self.put, "a", Tagging="a=%E4")

    def test_a_new_buckets_are_not_dropped(self):
        bucket, tag = f"{self.bucket}-2", "<Tag><Key>a</Key><Value>b &amp; c</Value></Tag>"

        def create(given):
            body = f"<CreateBucketConfiguration><LocationConstraint/><Tags>{given}</Tags></CreateBucketConfiguration>".encode()
            return Signed("PUT", f"/{bucket}", sha256(body)).send(body)

        self.assertEqual(create(tag * 2), (400, "InvalidTag"))
        self.assertEqual(create("<Tag><Name>a</Name></Tag>"), (400, "MalformedXML"))
        self.assertEqual(create(tag + "<Tag><Key>d</Key><Value/></Tag>")[0], 200)
        self.assertEqual(create(tag)[0], 409)
        self.assertEqual(self.other.get_bucket_tagging(Bucket=bucket)["TagSet"], tags(a="b & c", d=""))

    def test_of_a_bucket(self):
        self.s3.put_bucket_tagging(Bucket=self.bucket, Tagging={"TagSet": tags(show="news")})
        self.assertEqual(self.other.get_bucket_tagging(Bucket=self.bucket)["TagSet"], tags(show="news"))
        self.s3.delete_bucket_tagging(Bucket=self.bucket)
        self.refused("NoSuchTagSet", self.other.get_bucket_tagging, Bucket=self.bucket)


class Rules(Case):
    def set(self, *rules):
        self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": rules})

    def test_a_prefix_outside_its_element_is_not_taken_for_the_whole_bucket(self):
        action = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
        for prefix, status in ("drafts/", 400), ("<Prefix/>drafts/", 400), ("\n <Prefix>drafts/</Prefix>\n", 200):
            rule = f"<Rule><Status>Enabled</Status><Filter>{prefix}</Filter>{action}</Rule>"
            xml = f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()
            self.assertEqual(Signed("PUT", f"/{self.bucket}?lifecycle=", sha256(xml)).send(xml)[0], status)

    def test_a_comment_neither_hides_stray_text_nor_counts_as_it(self):
        for inside, status in ("<!-- x -->drafts/", 400), ("<!-- <Prefix>a/</Prefix> no more --><Prefix>b/</Prefix>", 200):
            action = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
            rule = f"<Rule><Status>Enabled</Status><Filter>{inside}</Filter>{action}</Rule>"
            body = f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()
            self.assertEqual(Signed("PUT", f"/{self.bucket}?lifecycle=", sha256(body)).send(body)[0], status)

    def test_a_rule_that_has_lost_a_part_is_refused_or_removes_no_more(self):
        action = "<Expiration><Days>1</Days></Expiration>"
        for where, status in [
            ("", 400), ("<Filter><And/></Filter>", 400), ("<Filter><Tag/></Filter>", 400), ("<Filter><Tag><Value>a</Value></Tag></Filter>", 400),
            ("<Filter><ObjectSizeGreaterThan/></Filter>", 400), ("<Filter/>", 200), ("<Prefix/>", 200), ("<Filter><Tag><Key>tmp</Key></Tag></Filter>", 200),
        ]:
            body = f"<LifecycleConfiguration><Rule><Status>Enabled</Status>{where}{action}</Rule></LifecycleConfiguration>".encode()
            self.assertEqual(Signed("PUT", f"/{self.bucket}?lifecycle=", sha256(body)).send(body)[0], status, where)
        [rule] = self.other.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"]
        self.assertEqual(rule["Filter"], {"Tag": {"Key": "tmp", "Value": ""}})

    def test_the_setting_that_terraform_waits_for_is_read_back(self):
        rules = {"Rules": [{"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}]}
        for size in "varies_by_storage_class", "all_storage_classes_128K":
            self.s3.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration=rules, TransitionDefaultMinimumObjectSize=size)
            self.assertEqual(self.other.get_bucket_lifecycle_configuration(Bucket=self.bucket)["TransitionDefaultMinimumObjectSize"], size)

    def test_they_come_back_as_they_were_given_and_wrong_ones_change_nothing(self):
        old = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 2}}
        uploads = {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 2}}
        both = {"Prefix": "a", "Tags": tags(a="1", b="2"), "ObjectSizeGreaterThan": 1, "ObjectSizeLessThan": 9}
        rules = [old | {"Filter": it} for it in ({}, {"Prefix": ""}, {"Tag": tags(a="1")[0]}, {"And": both})]
        rules += [{"Status": "Disabled", "Prefix": "b", "Expiration": {"ExpiredObjectDeleteMarker": True}} | uploads] * 95
        rules += [{"Status": "Enabled", "Filter": {"And": both}, "Expiration": {"Days": 30}}]
        rules = [rule | {"ID": str(nth)} for nth, rule in enumerate(rules)]
        self.set(*rules)
        for code, more in [
            ("NotImplemented", {"Expiration": {"Date": "2040-01-01"}}),
            ("InvalidArgument", {"Expiration": {"Days": 0}}),
            ("MalformedXML", {"Expiration": {"Days": 1, "ExpiredObjectDeleteMarker": True}}),
            ("NotImplemented", {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
            ("MalformedXML", {"Status": "enabled"}),
            ("MalformedXML", {"Filter": {"Prefix": "a", "ObjectSizeLessThan": 9}}),
            ("InvalidArgument", {"NoncurrentVersionExpiration": {"NoncurrentDays": 0}}),
            ("InvalidArgument", {"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 101}}),
            ("InvalidArgument", {"ID": "x" * 256}),
            ("InvalidRequest", {"Filter": {"And": both}} | uploads),
        ]:
            self.refused(code, self.set, old | more)
        self.refused("InvalidRequest", self.set, {"Status": "Enabled", "Filter": {}})
        self.refused("InvalidArgument", self.set, rules[0], rules[0])
        self.refused("InvalidArgument", self.set, *rules, old)
        self.assertEqual(self.other.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"], rules)
        self.s3.delete_bucket_lifecycle(Bucket=self.bucket)
        self.refused("NoSuchLifecycleConfiguration", self.other.get_bucket_lifecycle_configuration, Bucket=self.bucket)


if __name__ == "__main__":
    unittest.main()
