"""Requests that are wrong get S3's errors, and store nothing."""

import base64
import hashlib
import os
import time
import uuid
from datetime import datetime, timedelta, timezone

from rig import MIB, S3, Case, Signed, client, crc32, send, sha256, shardtide

UNSIGNED = "UNSIGNED-PAYLOAD"


class Refusals(Case):
    def setUp(self):
        super().setUp()
        self.put("secret", b"not for everyone")
        self.path, self.data = f"/{self.bucket}/a", os.urandom(100_000)
        self.blobs = shardtide("status")["blobs"]

    def stored_nothing(self):
        self.assertEqual((self.keys(), shardtide("status")["blobs"]), (["secret"], self.blobs))

    def test_bad_signatures(self):
        put = lambda key: client(key=S3 | key).put_object(**self.at("a"), Body=self.data)
        self.refused("SignatureDoesNotMatch", put, {"secret_key": "wrong"})
        self.refused("InvalidAccessKeyId", put, {"access_key": "0" * 24})
        self.assertEqual(send("PUT", S3["endpoints"][0] + self.path, self.data), (403, "AccessDenied"))
        stale = Signed("PUT", self.path, UNSIGNED, when=datetime.now(timezone.utc) - timedelta(hours=1))
        self.assertEqual(stale.send(self.data), (403, "RequestTimeTooSkewed"))
        other_body = Signed("PUT", self.path, sha256(b"other")).send(self.data)
        self.assertEqual(other_body, (400, "XAmzContentSHA256Mismatch"))
        self.refused("InvalidRequest", client(signature_version="s3").put_object, **self.at("a"))
        self.stored_nothing()

    def test_a_key_has_its_tokens_role_and_life(self):
        name = uuid.uuid4().hex
        token = shardtide("token", "create", name, "--role=read")["token"]
        reader = client(key=shardtide("token", "s3", SHARDTIDE_TOKEN=token))
        reader.head_object(**self.at("secret"))
        self.refused("AccessDenied", reader.put_object, **self.at("a"), Body=self.data)
        self.refused("AccessDenied", reader.delete_object, **self.at("secret"))
        shardtide("token", "revoke", name, SHARDTIDE_ENDPOINT=os.environ["SHARDTIDE_ENDPOINT"].split(",")[0])
        self.refused("InvalidAccessKeyId", reader.list_buckets)
        self.stored_nothing()

    def test_a_presigned_url_does_only_what_was_signed_and_only_in_time(self):
        copy = {"x-amz-copy-source": f"{self.bucket}/secret"}
        expired, url = (self.s3.generate_presigned_url("put_object", self.at("a"), seconds) for seconds in (1, 3600))
        time.sleep(2.1)
        self.assertEqual(send("PUT", expired, self.data), (403, "AccessDenied"))
        self.assertEqual(send("PUT", url, headers=copy), (403, "AccessDenied"))
        self.assertEqual(send("PUT", url, self.data, {"x-amz-meta-by": "me"}), (403, "AccessDenied"))
        self.assertEqual(send("PUT", url.replace("/a?", "/b?"), self.data), (403, "SignatureDoesNotMatch"))
        self.assertEqual(Signed("PUT", self.path, UNSIGNED).send(unsigned=copy), (403, "AccessDenied"))
        self.stored_nothing()
        self.assertEqual(send("PUT", url, self.data), (200, None))
        self.assertEqual(self.read("a"), self.data)

    def test_wrong_checksums(self):
        md5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()
        self.refused("BadDigest", self.put, "a", self.data, ContentMD5=md5)
        self.refused("InvalidDigest", self.put, "a", self.data, ContentMD5="short")
        self.refused("BadDigest", self.put, "a", self.data, ChecksumCRC32=crc32(b"other"))
        upload = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        self.refused("BadDigest", self.s3.upload_part, **upload, PartNumber=1, Body=self.data, ContentMD5=md5)
        self.assertNotIn("Parts", self.s3.list_parts(**upload))
        xml = b"<Delete><Object><Key>secret</Key></Object></Delete>"
        delete = lambda payload, headers: Signed("POST", f"/{self.bucket}?delete=", payload, headers).send(xml)
        self.assertEqual(delete(sha256(xml), {"content-md5": md5}), (400, "BadDigest"))
        self.assertEqual(delete(sha256(b"other"), {}), (400, "XAmzContentSHA256Mismatch"))
        self.stored_nothing()

    def chunked(self, payload, size):
        headers = {"x-amz-decoded-content-length": str(size), "content-encoding": "aws-chunked"}
        if payload.endswith("TRAILER"):
            headers["x-amz-trailer"] = "x-amz-checksum-crc32"
        return Signed("PUT", self.path, f"STREAMING-{payload}", headers)

    def test_trailing_checksums(self):
        def signed(line):
            request = self.chunked("AWS4-HMAC-SHA256-PAYLOAD-TRAILER", len(self.data))
            return request.send(request.chunk(self.data) + request.chunk(b"") + (line and request.trailer(line) or b"\r\n"))

        def unsigned(line):
            body = b"%x\r\n%s\r\n0\r\n%s\r\n" % (len(self.data), self.data, (line and line + "\r\n").encode())
            return self.chunked("UNSIGNED-PAYLOAD-TRAILER", len(self.data)).send(body)

        for put in signed, unsigned:
            self.assertEqual(put(f"x-amz-checksum-crc32:{crc32(b'other')}"), (400, "BadDigest"))
            self.assertEqual(put(f"x-amz-checksum-crc32c:{crc32(self.data)}"), (400, "InvalidRequest"))
            self.assertEqual(put(""), (400, "InvalidRequest"))
        self.stored_nothing()
        for put in signed, unsigned:
            self.assertEqual(put(f"x-amz-checksum-crc32:{crc32(self.data)}"), (200, None))
        self.assertEqual(self.read("a"), self.data)

    def test_signed_chunks(self):
        def put(chunks, size, spoil=lambda body: body):
            request = self.chunked("AWS4-HMAC-SHA256-PAYLOAD", size)
            return request.send(spoil(b"".join(map(request.chunk, chunks)) + b"\r\n"))

        size, huge = len(self.data), bytes(8 * MIB + 1)
        self.assertEqual(put([huge, b""], len(huge)), (400, "EntityTooLarge"))
        altered = put([self.data, b""], size, lambda body: body.replace(self.data, self.data[::-1]))
        self.assertEqual(altered, (403, "SignatureDoesNotMatch"))
        self.assertEqual(put([self.data], size, lambda body: body[:-2]), (400, "IncompleteBody"))
        for wrong in size - 1, size + 1:
            self.assertEqual(put([self.data, b""], wrong), (400, "IncompleteBody"))
        self.stored_nothing()
        self.assertEqual(put([self.data, self.data, b""], 2 * size), (200, None))
        self.assertEqual(self.read("a"), 2 * self.data)

    def test_odd_names(self):
        self.refused("KeyTooLongError", self.put, "x" * 1025, self.data)
        self.refused("InvalidArgument", self.put, "a\0b", self.data)
        self.refused("MetadataTooLarge", self.put, "a", self.data, Metadata={"long": "x" * 2048})
        self.refused("InvalidBucketName", self.s3.create_bucket, Bucket="No_Good")
        self.assertEqual(Signed("PUT", f"/{self.bucket}/%FF", UNSIGNED).send(self.data), (400, "InvalidURI"))
        self.stored_nothing()

    def test_broken_xml(self):
        upload = self.s3.create_multipart_upload(**self.at("a"))["UploadId"]
        bodies = b"<Delete><Object><Key>secret</Key></Object>", b"<a/>", b"\xff", b"<CompleteMultipartUpload/>"
        for path in f"/{self.bucket}?delete=", f"{self.path}?uploadId={upload}":
            for xml in bodies:
                self.assertEqual(Signed("POST", path, sha256(xml)).send(xml), (400, "MalformedXML"), xml)
        self.stored_nothing()

    def test_what_is_not_supported_says_so(self):
        for more in (
            {"ACL": "public-read"},
            {"ServerSideEncryption": "aws:kms"},
            {"StorageClass": "GLACIER"},
            {"IfNoneMatch": '"etag"'},
        ):
            self.refused("NotImplemented", self.put, "a", self.data, **more)
        self.refused("InvalidPartNumber", self.read, "secret", PartNumber=2)
        self.refused("InvalidRequest", self.put, "a", self.data, ObjectLockLegalHoldStatus="ON")
        self.refused("InvalidArgument", self.s3.delete_object, **self.at("secret"), VersionId="7")
        self.refused("NotImplemented", self.s3.put_bucket_policy, Bucket=self.bucket, Policy="{}")
        versions = {"VersioningConfiguration": {"Status": "Enabled", "MFADelete": "Enabled"}}
        self.refused("NotImplemented", self.s3.put_bucket_versioning, Bucket=self.bucket, **versions)
        form = {"content-type": "multipart/form-data; boundary=x"}
        self.assertEqual(send("POST", f"{S3['endpoints'][0]}/{self.bucket}", self.data, form), (400, "MalformedPOSTRequest"))
        self.stored_nothing()

    def test_a_second_completion_is_confirmed_only_if_it_asks_for_what_was_made(self):
        begun = self.s3.create_multipart_upload(**self.at("a"), ChecksumAlgorithm="CRC32")
        upload = self.at("a") | {"UploadId": begun["UploadId"]}

        def part(number, data):
            saved = self.s3.upload_part(**upload, PartNumber=number, Body=data, ChecksumCRC32=crc32(data))
            return {"PartNumber": number, "ETag": saved["ETag"], "ChecksumCRC32": crc32(data)}

        def complete(*parts, **more):
            return self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts}, **more)

        first, second = part(1, self.data), part(2, b"tail")
        made = complete(first)
        for parts in [first, second], [second], [first | {"ChecksumCRC32": crc32(b"other")}], []:
            self.refused("NoSuchUpload", complete, *parts)
        for claim in {"MpuObjectSize": 1}, {"ChecksumCRC32": crc32(b"other")}, {"ChecksumType": "FULL_OBJECT"}:
            self.refused("NoSuchUpload", complete, first, **claim)
        again = complete(first, MpuObjectSize=len(self.data), ChecksumCRC32=made["ChecksumCRC32"], IfNoneMatch="*")
        self.assertEqual((again["ETag"], self.read("a")), (made["ETag"], self.data))
