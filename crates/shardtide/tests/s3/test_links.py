"""The URLs that boto3 makes by default, and those of version 2, which it makes for a region of AWS's."""

import base64
import hashlib
import re

import boto3
from rig import S3, Case, client, send
from test_meanings import ask

BODY = b"take"
MD5 = base64.b64encode(hashlib.md5(BODY).digest()).decode()
SIGNED = {"ContentType": "video/mp4; a=b+c", "ContentMD5": MD5, "Metadata": {"Reel": "7 & 8"}, "ACL": "private"}
HEADERS = {"Content-Type": "video/mp4; a=b+c", "Content-MD5": MD5, "x-amz-meta-reel": "7 & 8", "x-amz-acl": "private"}
FORGED = 403, "SignatureDoesNotMatch"


class Links(Case):
    def link(self, key="a", **signed):
        link = self.s3.generate_presigned_url("put_object", self.at(key) | signed)
        self.assertIn("X-Amz-Signature", link)
        return link

    def test_a_default_link_may_have_a_content_type_metadata_and_an_md5(self):
        self.assertEqual(send("PUT", self.link(**SIGNED), BODY, HEADERS), (200, None))
        got = self.other.get_object(**self.at("a"))
        self.assertEqual(got["Body"].read(), BODY)
        self.assertEqual((got["ContentType"], got["Metadata"]), (SIGNED["ContentType"], {"reel": "7 & 8"}))

    def test_what_a_default_link_signs_can_be_neither_changed_nor_left_out(self):
        link = self.link(**SIGNED)
        self.assertEqual(send("PUT", link, b"fake", HEADERS), (400, "BadDigest"))
        for name in HEADERS:
            others = {other: it for other, it in HEADERS.items() if other != name}
            self.assertEqual(send("PUT", link, BODY, HEADERS | {name: "x"}), FORGED)
            self.assertEqual(send("PUT", link, BODY, others), FORGED)
            self.assertEqual(send("PUT", re.sub(f"%3B{name.lower()}|{name.lower()}%3B", "", link, count=1), BODY, others), FORGED)
        self.assertEqual(self.keys(), [])

    def test_nothing_can_be_added_to_a_default_link(self):
        self.put("secret", b"master")
        for more in "content-type=text/html", "x-amz-meta-a=b", f"x-amz-copy-source={self.bucket}/secret":
            self.assertEqual(send("PUT", f"{self.link()}&{more}"), FORGED)
        self.assertEqual(self.keys(), ["secret"])

    def test_no_subresource_can_be_added_to_a_default_link(self):
        self.put("a", b"master")
        for name in "legal-hold", "retention", "tagging", "acl", "versionId=null", "uploadId=1", "partNumber=1":
            self.assertEqual(send("PUT", f"{self.link()}&{name}")[0], 403, name)
        link = self.s3.generate_presigned_url("create_bucket", {"Bucket": self.bucket})
        sound = self.s3.generate_presigned_url("head_bucket", {"Bucket": self.bucket})
        for name in "object-lock", "versioning", "lifecycle", "cors", "encryption", "versions", "website":
            self.assertEqual(send("PUT", f"{link}&{name}")[0], 403, name)
            self.assertEqual(send("HEAD", f"{sound}&{name}")[0], 403, name)
        self.assertEqual(send("HEAD", sound)[0], 200)

    def test_a_default_link_to_one_version_gives_no_other(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        shared = {"ResponseContentDisposition": 'attachment; filename="Q&A=1.mp4"', "ResponseContentType": "video/mp4"}
        shared["VersionId"] = self.put("a", b"trailer")["VersionId"]
        self.put("a", b"master")
        link = self.s3.generate_presigned_url("get_object", self.at("a") | shared)
        self.assertEqual(send("GET", link), (200, None))
        for name in "versionId", "response-content-type":
            self.assertIn(f"&{name}=", link)
            self.assertEqual(send("GET", link.replace(f"&{name}=", f"%26{name}%3D")), FORGED)

    def test_a_default_link_cannot_ask_for_what_is_not_supported(self):
        for signed, header in ({"ACL": "public-read"}, "x-amz-acl"), ({"ServerSideEncryption": "aws:kms"}, "x-amz-server-side-encryption"):
            self.assertEqual(send("PUT", self.link(**signed), BODY, dict.fromkeys([header], *signed.values())), (501, "NotImplemented"))

    def test_a_default_link_keeps_its_condition(self):
        self.put("a", b"master")
        link = self.link(IfNoneMatch="*")
        self.assertEqual([send("PUT", link, BODY, it)[0] for it in ({}, {"If-None-Match": "*"})], [403, 412])

    def test_a_link_of_version_2_is_refused_with_its_cure(self):
        self.put("a", b"master")
        for method, call in ("GET", "get_object"), ("PUT", "put_object"), ("DELETE", "delete_object"):
            answer = ask(method, client(signature_version="s3").generate_presigned_url(call, self.at("a")))
            self.assertEqual(answer.status, 403)
            self.assertRegex(answer.body, b"AWS_DEFAULT_REGION=shardtide.*s3v4")
        self.assertEqual(self.read("a"), b"master")

    def test_a_bucket_is_in_the_region_of_either_name(self):
        for region, location in ("shardtide", "shardtide"), ("us-east-1", None):
            s3 = boto3.client("s3", region, None, False, None, S3["endpoints"][0], S3["access_key"], S3["secret_key"])
            bucket = {"Bucket": f"{self.bucket}-{region}"}
            s3.create_bucket(**bucket, CreateBucketConfiguration={"LocationConstraint": region})
            self.assertEqual(s3.head_bucket(**bucket)["BucketRegion"], region)
            self.assertEqual(s3.get_bucket_location(**bucket)["LocationConstraint"], location)
            listed = s3.list_buckets(Prefix=bucket["Bucket"], BucketRegion=region)["Buckets"]
            self.assertEqual([it["BucketRegion"] for it in listed], [region])

    def test_taking_a_parameter_out_of_a_link_widens_it_in_neither_version(self):
        self.put("a", b"master")
        bucket = {"Bucket": self.bucket}
        methods = {"delete": "DELETE", "put": "PUT", "rename": "PUT"}
        listings = "list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads"
        for call, given, dropped in (
            *((it, bucket | {"Prefix": "trailers/"}, "prefix") for it in listings),
            ("get_object_retention", self.at("a"), "retention"),
            ("put_object_legal_hold", self.at("a"), "legal-hold"),
            ("list_buckets", {"Prefix": "public"}, "prefix"),
            ("get_object_attributes", self.at("a") | {"ObjectAttributes": ["ETag"]}, "attributes"),
            ("get_bucket_encryption", bucket, "encryption"),
            ("delete_bucket_encryption", bucket, "encryption"),
            ("put_object_retention", self.at("a") | {"BypassGovernanceRetention": True}, "retention"),
            ("rename_object", self.at("a") | {"RenameSource": "b"}, "renameObject"),
        ):
            for s3 in self.s3, client(signature_version="s3"):
                link, found = re.subn(f"(?<=[?&]){dropped}[^&]*&", "", s3.generate_presigned_url(call, given))
                self.assertEqual(found, 1, link)
                for url in link, link.replace(f"{self.bucket}?", f"{self.bucket}/?"):
                    self.assertEqual(send(methods.get(call.split("_")[0], "GET"), url)[0], 403, url)
        link = client(signature_version="s3").generate_presigned_url("put_public_access_block", bucket | {"PublicAccessBlockConfiguration": {}})
        self.assertEqual(send("PUT", link.replace("publicAccessBlock&", ""))[0], 403)
