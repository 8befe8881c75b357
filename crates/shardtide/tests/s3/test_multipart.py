"""Multipart uploads, through boto3."""

import base64
import hashlib
import io
import os
import socket
import subprocess
import tempfile

from rig import MIB, Case, b3sum, client, content_id, crc32


class Multipart(Case):
    def begin(self, **more):
        begun = self.s3.create_multipart_upload(**self.at("a"), **more)
        self.upload = self.at("a") | {"UploadId": begun["UploadId"]}

    def part(self, number, data):
        saved = [self.s3, self.other][number % 2].upload_part(**self.upload, PartNumber=number, Body=data)
        return {"PartNumber": number, "ETag": saved["ETag"], "ChecksumCRC32": saved["ChecksumCRC32"]}

    def complete(self, parts, **more):
        return self.other.complete_multipart_upload(**self.upload, MultipartUpload={"Parts": parts}, **more)

    def check(self, data):
        self.assertEqual(content_id(self.s3.head_object(**self.at("a"))), b3sum(data))
        self.assertTrue(self.read("a") == data)

    def test_uneven_parts_in_any_order_repeated_copied_and_left_out(self):
        source, first, last = os.urandom(6 * MIB), os.urandom(5 * MIB + 1), b"end"
        self.put("source", source)
        etag = self.put("a")["ETag"]
        self.begin(ContentType="video/mp4")
        end, stale = self.part(9, last), self.part(1, b"replaced")
        self.part(4, b"left out")
        copy = {"CopySource": self.at("source"), "CopySourceRange": f"bytes=7-{6 * MIB - 1}"}
        copied = self.s3.upload_part_copy(**self.upload, PartNumber=2, **copy)["CopyPartResult"]
        parts = [self.part(1, first), {"PartNumber": 2, "ETag": copied["ETag"]}, end]
        pages = self.s3.get_paginator("list_parts").paginate(**self.upload, PaginationConfig={"PageSize": 2})
        sizes = [[part["Size"] for part in page["Parts"]] for page in pages]
        self.assertEqual(sizes, [[len(first), 6 * MIB - 7], [8, 3]])

        self.refused("InvalidPart", self.complete, [stale])
        self.refused("InvalidPart", self.complete, [end | {"PartNumber": 5}])
        self.refused("InvalidPart", self.complete, [end | {"ChecksumCRC32": crc32(b"")}])
        self.refused("InvalidPartOrder", self.complete, parts[::-1])
        self.refused("EntityTooSmall", self.complete, [self.part(3, b"small"), end])
        self.refused("PreconditionFailed", self.complete, parts, IfMatch=etag[::-1])
        md5s = b"".join(hashlib.md5(data).digest() for data in (first, source[7:], last))
        for _ in "completed", "repeated":
            self.assertEqual(self.complete(parts)["ETag"], f'"{hashlib.md5(md5s).hexdigest()}-3"')
        self.check(first + source[7:] + last)
        self.assertEqual(self.read("a", Range=f"bytes={5 * MIB}-{5 * MIB + 1}"), first[-1:] + source[7:8])
        self.assertEqual(self.s3.head_object(**self.at("a"))["ContentType"], "video/mp4")
        self.refused("NoSuchUpload", self.part, 1, b"late")

    def test_the_same_bytes_are_one_blob_however_they_come(self):
        for data in b"", b"short", os.urandom(2048):
            self.begin()
            self.complete([self.part(1, data)])
            self.check(data)
            self.assertEqual(content_id(self.put("whole", data)), b3sum(data))

    def test_both_types_of_checksum(self):
        datas = [os.urandom(5 * MIB), b"end"]
        crcs = b"".join(base64.b64decode(crc32(data)) for data in datas)
        for kind, expected in ("FULL_OBJECT", crc32(b"".join(datas))), ("COMPOSITE", crc32(crcs) + "-2"):
            self.begin(ChecksumAlgorithm="CRC32", ChecksumType=kind)
            parts = [self.part(number + 1, data) for number, data in enumerate(datas)]
            self.refused("BadDigest", self.complete, parts, ChecksumCRC32=crc32(b"other"))
            self.assertEqual(self.complete(parts, ChecksumCRC32=expected)["ChecksumCRC32"], expected)
            self.check(b"".join(datas))

    def test_xxhash64_is_checked_and_shown_wherever_a_checksum_is(self):
        """boto3 can't work it out alone. These are the published values for `abc` and for nothing."""
        abc, other = ({"ChecksumXXHASH64": base64.b64encode(bytes.fromhex(it)).decode()} for it in ("44bc2cf5ad770999", "ef46db3751d8e999"))

        def shown(answer):
            return {name: it for name, it in answer.items() if name.startswith("Checksum") and name != "ChecksumType"}

        self.refused("BadDigest", self.put, "whole", b"abc", **other)
        self.assertEqual(shown(self.put("whole", b"abc", **abc)), abc)
        self.assertEqual(shown(self.s3.head_object(**self.at("whole"), ChecksumMode="ENABLED")), abc)
        self.assertEqual(shown(self.s3.copy_object(**self.at("copy"), CopySource=self.at("whole"))["CopyObjectResult"]), abc)

        self.refused("InvalidRequest", self.begin, ChecksumAlgorithm="XXHASH64", ChecksumType="FULL_OBJECT")
        self.begin(ChecksumAlgorithm="XXHASH64")
        copied = self.s3.upload_part_copy(**self.upload, PartNumber=2, CopySource=self.at("whole"))["CopyPartResult"]
        saved = self.s3.upload_part(**self.upload, PartNumber=1, Body=b"abc", **abc)
        self.assertEqual([shown(it) for it in (copied, saved, *self.s3.list_parts(**self.upload)["Parts"])], [abc] * 4)
        part = {"PartNumber": 1, "ETag": saved["ETag"]}
        self.refused("InvalidPart", self.complete, [part | other])
        made = shown(self.complete([part | abc]))
        self.assertEqual(shown(self.complete([part | abc])), made)
        digest, parts = made["ChecksumXXHASH64"].split("-")
        self.assertEqual(parts, "1")
        self.put("digest", base64.b64decode(abc["ChecksumXXHASH64"]), ChecksumXXHASH64=digest)
        found = self.s3.get_object_attributes(**self.at("a"), ObjectAttributes=["Checksum", "ObjectParts"])
        self.assertEqual([shown(found["Checksum"]), shown(found["ObjectParts"]["Parts"][0])], [{"ChecksumXXHASH64": digest}, abc])

    def test_an_upload_is_listed_until_it_is_aborted(self):
        begun = []
        for _ in range(3):
            self.begin()
            begun.append(self.upload["UploadId"])
        part = self.part(1, b"data")
        self.refused("NoSuchUpload", self.s3.abort_multipart_upload, **self.upload | {"Key": "b"})
        self.refused("InvalidArgument", self.part, 10_001, b"data")
        self.other.abort_multipart_upload(**self.upload)
        self.refused("NoSuchUpload", self.complete, [part])
        lister = self.s3.get_paginator("list_multipart_uploads")
        pages = lister.paginate(Bucket=self.bucket, PaginationConfig={"PageSize": 1})
        self.assertEqual([upload["UploadId"] for page in pages for upload in page["Uploads"]], begun[:2])
        self.assertEqual(self.keys(), [])

    def test_over_https_where_boto3_sends_its_checksums_as_trailers(self):
        s3, trailers, data = self.start_https_gateway(), [], os.urandom(17 * MIB + 5)
        s3.meta.events.register("before-send", lambda request, **_: trailers.append(request.headers.get("x-amz-trailer")))
        s3.upload_fileobj(io.BytesIO(data), self.bucket, "a")
        self.assertEqual(trailers.count(b"x-amz-checksum-crc32"), 3)
        self.check(data)
        for algorithm in "CRC32", "SHA1", "SHA256":
            s3.put_object(**self.at("a"), Body=data[:MIB], ChecksumAlgorithm=algorithm)
            self.assertIn(f"Checksum{algorithm}", s3.head_object(**self.at("a"), ChecksumMode="ENABLED"))
            self.check(data[:MIB])
        self.assertNotIn("ContentEncoding", s3.head_object(**self.at("a")))
        self.assertEqual(self.location(s3, "b"), f"{s3.meta.endpoint_url}/{self.bucket}/b")

    def test_a_location_is_the_url_that_the_client_used(self):
        url = f"{self.s3.meta.endpoint_url}/{self.bucket}/day%201/%C3%A9%3F%26"
        self.assertEqual(self.location(self.s3, "day 1/é?&"), url)
        for header, scheme in [
            ({"x-forwarded-proto": "HTTPS, http"}, "https"),
            ({"forwarded": 'for=192.0.2.1;Proto="https", for=192.0.2.2;proto=http'}, "https"),
            ({"x-forwarded-proto": "javascript"}, "http"),
        ]:
            s3 = client()
            s3.meta.events.register("before-send", lambda request, header=header, **_: request.headers.update(header))
            self.assertEqual(self.location(s3, "day 1/é?&"), url.replace("http", scheme))

    def location(self, s3, key):
        upload = self.at(key) | {"UploadId": s3.create_multipart_upload(**self.at(key))["UploadId"]}
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"take")["ETag"]}
        return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})["Location"]

    def start_https_gateway(self):
        directory = self.enterContext(tempfile.TemporaryDirectory())
        key, certificate = f"{directory}/key.pem", f"{directory}/certificate.pem"
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = "%s:%d" % free.getsockname()
        command = ["shardtide", "gateway", "--config", f"{os.environ['CLUSTER']}/config/gateway-0.toml"]
        command += ["--listen=127.0.0.1:0", "--metrics=127.0.0.1:0", "--s3-listen", address]
        command += ["--tls-certificate", certificate, "--tls-key", key]
        gateway = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.addCleanup(gateway.terminate)
        self.assertEqual(gateway.stdout.readline(), b"ready\n")
        return client(f"https://{address}", verify=certificate)
