"""What the S3 tests share. They run against the local cluster in the directory $CLUSTER."""

import base64
import hashlib
import hmac
import http.client
import json
import os
import re
import subprocess
import unittest
import uuid
import zlib
from datetime import datetime, timezone
from urllib.parse import urlsplit

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

with open(f"{os.environ['CLUSTER']}/cluster.json") as file:
    CLUSTER = json.load(file)
S3 = CLUSTER["s3"]
MIB = 1 << 20


def client(endpoint=S3["endpoints"][0], key=S3, verify=None, **config):
    """With boto3's own settings, except that a failure is never hidden by a retry."""
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        aws_access_key_id=key["access_key"],
        aws_secret_access_key=key["secret_key"],
        region_name=S3["region"],
        verify=verify,
        config=Config(retries={"total_max_attempts": 1}, **config),
    )


def shardtide(*args, **env):
    command = ["shardtide", *args, "--json"]
    return json.loads(subprocess.check_output(command, env=os.environ | env))


def b3sum(data):
    return subprocess.check_output(["b3sum", "--no-names"], input=data).decode().strip()


def content_id(answer):
    return answer["ResponseMetadata"]["HTTPHeaders"]["x-shardtide-content-id"]


def send(method, url, body=b"", headers={}):
    """Gives the status, and S3's error code if there is one."""
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc)
    connection.request(method, f"{url.path}?{url.query}".rstrip("?"), body, headers)
    answer = connection.getresponse()
    code = re.search(rb"<Code>(\w+)</Code>", answer.read())
    connection.close()
    return answer.status, code and code[1].decode()


def crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4, "big")).decode()


def sha256(data):
    return hashlib.sha256(data).hexdigest()


class Signed:
    """A request signed by hand, so that it can be wrong in ways that no SDK is."""

    def __init__(self, method, path, payload, headers={}, when=None, key=S3):
        self.key, self.method, self.url = key, method, S3["endpoints"][0] + path
        self.date = (when or datetime.now(timezone.utc)).strftime("%Y%m%dT%H%M%SZ")
        self.scope = f"{self.date[:8]}/{S3['region']}/s3/aws4_request"
        url = urlsplit(self.url)
        own = {"host": url.netloc, "x-amz-date": self.date, "x-amz-content-sha256": payload}
        self.headers = dict(sorted((own | headers).items()))
        names, lines = ";".join(self.headers), [f"{n}:{v}" for n, v in self.headers.items()]
        request = "\n".join([method, url.path, url.query, *lines, "", names, payload])
        self.headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={key['access_key']}/{self.scope}, "
            f"SignedHeaders={names}, Signature={self.sign('', sha256(request.encode()))}"
        )

    def sign(self, kind, *lines):
        key = b"AWS4" + self.key["secret_key"].encode()
        for part in self.scope.split("/"):
            key = hmac.digest(key, part.encode(), "sha256")
        text = "\n".join([f"AWS4-HMAC-SHA256{kind}", self.date, self.scope, *lines])
        self.last = hmac.digest(key, text.encode(), "sha256").hex()
        return self.last

    def chunk(self, data):
        signature = self.sign("-PAYLOAD", self.last, sha256(b""), sha256(data))
        line = f"{len(data):x};chunk-signature={signature}\r\n".encode()
        return line + data + b"\r\n" if data else line

    def trailer(self, line):
        signature = self.sign("-TRAILER", self.last, sha256(f"{line}\n".encode()))
        return f"{line}\r\nx-amz-trailer-signature:{signature}\r\n\r\n".encode()

    def send(self, body=b"", unsigned={}):
        return send(self.method, self.url, body, self.headers | unsigned)


class Case(unittest.TestCase):
    """Each test has a bucket of its own, and a client for each of two gateways."""

    def setUp(self):
        self.s3, self.other = map(client, S3["endpoints"][:2])
        self.bucket = uuid.uuid4().hex
        self.s3.create_bucket(Bucket=self.bucket)

    def at(self, key):
        return {"Bucket": self.bucket, "Key": key}

    def put(self, key, body=b"", **more):
        return self.s3.put_object(**self.at(key), Body=body, **more)

    def read(self, key, **more):
        return self.other.get_object(**self.at(key), **more)["Body"].read()

    def keys(self):
        pages = self.other.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def refused(self, code, call, *args, **named):
        with self.assertRaises(ClientError) as refusal:
            call(*args, **named)
        self.assertEqual(refusal.exception.response["Error"]["Code"], code)
