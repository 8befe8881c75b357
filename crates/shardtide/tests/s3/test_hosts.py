"""Buckets by host name. The cluster was started with `--s3-domain s3.reel.test,localhost`."""

import os
import socket
import uuid
from unittest.mock import patch
from urllib.parse import urlsplit
from urllib.request import urlopen

from botocore.exceptions import ClientError
from rig import MIB, S3, Case, Signed, client, send

PORT = urlsplit(S3["endpoints"][0]).port


def at_host(host, style, **config):
    return client(f"http://{host}:{PORT}", s3={"addressing_style": style}, **config)


class Hosts(Case):
    """The first part of each key is another bucket's name, so a misrouted request would succeed."""

    def setUp(self):
        super().setUp()
        resolve = socket.getaddrinfo
        self.enterContext(patch("socket.getaddrinfo", lambda _, *rest: resolve("127.0.0.1", *rest)))
        self.masters = uuid.uuid4().hex
        self.s3.create_bucket(Bucket=self.masters)
        self.s3.put_object(Bucket=self.masters, Key="ep1.mov", Body=b"master")
        self.key = f"{self.masters}/ep1.mov"

    def tearDown(self):
        self.assertEqual(self.other.get_object(Bucket=self.masters, Key="ep1.mov")["Body"].read(), b"master")

    def test_either_style_reaches_the_same_object(self):
        ways = [(host, style) for host in ("s3.reel.test", "localhost") for style in ("virtual", "path")]
        for host, style in ways + [("gateway", "path")]:
            s3, data = at_host(host, style), os.urandom(100)
            s3.put_object(**self.at(self.key), Body=data)
            self.assertEqual(self.read(self.key), data, (host, style))
            self.assertEqual(s3.get_object(**self.at(self.key))["Body"].read(), data)
            s3.delete_object(**self.at(self.key))
            self.assertEqual(self.keys(), [])

    def test_the_host_is_signed_as_it_was_sent(self):
        dotted = f"day.{self.bucket}"
        self.s3.create_bucket(Bucket=dotted)
        host = {"host": f"{dotted}.s3.reel.test.:443".upper()}
        self.assertEqual(Signed("PUT", f"/{self.key}", "UNSIGNED-PAYLOAD", host).send(b"proxy"), (200, None))
        self.assertEqual(self.s3.get_object(Bucket=dotted, Key=self.key)["Body"].read(), b"proxy")

    def test_an_unknown_host_is_refused_and_the_answer_names_the_flag(self):
        for host, style in ("s3.other.test", "virtual"), ("s3.other.test", "path"), ("gateway", "virtual"):
            s3 = at_host(host, style)
            for call in s3.put_object, s3.get_object, s3.delete_object:
                with self.assertRaisesRegex(ClientError, "InvalidRequest.*--s3-domain"):
                    call(**self.at(self.key))
        self.assertEqual(self.keys(), [])

    def test_buckets_copies_and_parts(self):
        s3, data, fresh = at_host("s3.reel.test", "virtual"), os.urandom(MIB), uuid.uuid4().hex
        s3.create_bucket(Bucket=fresh)
        self.assertIn(fresh, [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]])
        s3.delete_bucket(Bucket=fresh)
        self.refused("404", s3.head_bucket, Bucket=fresh)

        s3.copy_object(**self.at("copy"), CopySource=self.key)
        upload = self.at(self.key) | {"UploadId": s3.create_multipart_upload(**self.at(self.key))["UploadId"]}
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=data)["ETag"]}
        done = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        self.assertEqual((self.read("copy"), self.read(self.key)), (b"master", data))
        self.assertEqual(done["Location"], f"http://{self.bucket}.s3.reel.test:{PORT}/{self.key}")
        listed = [{"Key": entry["Key"]} for entry in s3.list_objects_v2(Bucket=self.bucket)["Contents"]]
        s3.delete_objects(Bucket=self.bucket, Delete={"Objects": listed})
        self.assertEqual((len(listed), self.keys()), (2, []))

    def test_a_presigned_url_works_only_at_its_own_host(self):
        s3, data = at_host("s3.reel.test", "virtual"), os.urandom(100)
        put, get = (s3.generate_presigned_url(call, self.at(self.key)) for call in ("put_object", "get_object"))
        self.assertEqual(send("PUT", put, data), (200, None))
        with urlopen(get) as answer:
            self.assertEqual(answer.read(), data)
        for host in f"{self.masters}.s3.reel.test", "s3.reel.test", "127.0.0.1":
            moved = put.replace(f"{self.bucket}.s3.reel.test", host)
            self.assertEqual(send("PUT", moved, data), (403, "SignatureDoesNotMatch"), host)
