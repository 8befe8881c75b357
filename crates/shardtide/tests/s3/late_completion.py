"""Completions and copies that take long. The argument names the class, for which the cluster has been prepared."""

import os
import signal
import socket
import unittest
from http.client import HTTPResponse, IncompleteRead
from urllib.parse import urlsplit
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from rig import CLUSTER, MIB, S3, Signed, client, sha256

s3 = client()
s3.create_bucket(Bucket="reels")


def send_signal(name, number):
    os.kill(next(it["pid"] for it in CLUSTER["processes"] if it["name"] == name), number)


def begin(key, *sizes):
    upload = {"Bucket": "reels", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    send = lambda number, size: s3.upload_part(**upload, PartNumber=number, Body=os.urandom(size))["ETag"]
    return upload, [{"PartNumber": it[0], "ETag": send(*it)} for it in enumerate(sizes, 1)]


class Outage(unittest.TestCase):
    def test(self):
        upload, parts = begin("master", 1000)
        send_signal("coordinator-0", signal.SIGKILL)
        with self.assertRaises(ClientError) as refusal:
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual(refusal.exception.response["ResponseMetadata"]["HTTPStatusCode"], 503)


class SlowDisks(unittest.TestCase):
    def early_answer(self, key, version):
        """To the completion of parts that have to be read back."""
        upload, parts = begin(key, 5 * MIB + 1, 10 * MIB + 1)
        listed = "".join("<Part><PartNumber>{PartNumber}</PartNumber><ETag>{ETag}</ETag></Part>".format(**it) for it in parts)
        body = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
        target = f"/reels/{key}?uploadId={upload['UploadId']}"
        headers = Signed("POST", target, sha256(body)).headers | {"content-length": len(body)}
        head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        url = urlsplit(S3["endpoints"][0])
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall(f"POST {target} HTTP/{version}\r\n{head}\r\n".encode() + body)
            answer = HTTPResponse(connection)
        answer.begin()
        self.assertEqual((answer.status, answer.getheader("x-shardtide-content-id")), (200, None))
        return upload, answer

    def test(self):
        upload, answer = self.early_answer("saved", "1.0")
        etag = ElementTree.fromstring(answer.read()).find("{*}ETag").text
        self.assertEqual(s3.head_object(Bucket="reels", Key="saved")["ETag"], etag)

        upload, answer = self.early_answer("aborted", "1.1")
        send_signal("gateway-0", signal.SIGSTOP)
        try:
            client(S3["endpoints"][1]).abort_multipart_upload(**upload)
        finally:
            send_signal("gateway-0", signal.SIGCONT)
        self.assertRaises(IncompleteRead, answer.read)

        upload, answer = self.early_answer("crashed", "1.0")
        send_signal("gateway-0", signal.SIGKILL)
        self.assertRaises(IncompleteRead, answer.read)


class Superseded(unittest.TestCase):
    def test(self):
        upload, parts = begin("cut", 5 * MIB + 1, 1000)
        s3.put_object(Bucket="reels", Key="cut", Body=b"master", IfNoneMatch="*")
        with self.assertRaises(ClientError) as refusal:
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual(refusal.exception.response["Error"]["Code"], "InvalidRequest")


class Versioned(unittest.TestCase):
    def test(self):
        s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
        upload, parts = begin("cut", 5 * MIB + 1, 1000)
        answer = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.assertEqual(answer.get("VersionId"), s3.head_object(Bucket="reels", Key="cut")["VersionId"])


class SlowCopy(unittest.TestCase):
    def test(self):
        source = {"Bucket": "reels", "Key": "source"}
        etag = s3.put_object(**source, Body=os.urandom(20 * MIB))["ETag"]
        answer = s3.upload_part_copy(**begin("copy")[0], PartNumber=1, CopySource=source)
        self.assertEqual(answer["CopyPartResult"]["ETag"], etag)
        self.assertIn("x-accel-buffering", answer["ResponseMetadata"]["HTTPHeaders"])


unittest.main()
