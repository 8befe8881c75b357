"""Requests that are signed, and never finished."""

import http.client
from urllib.parse import urlsplit

from rig import MIB, Case, Signed, client, shardtide

UNSIGNED = "UNSIGNED-PAYLOAD"


def begin(request, length, **more):
    """Sends a request's head."""
    url = urlsplit(request.url)
    connection = http.client.HTTPConnection(url.netloc, timeout=60)
    headers = request.headers | {"content-length": str(length)} | more
    connection.request(request.method, f"{url.path}?{url.query}".rstrip("?"), None, headers)
    return connection


class Floods(Case):
    def test_xml_that_no_request_needs_is_refused_before_it_is_sent(self):
        connection = begin(Signed("POST", f"/{self.bucket}?delete=", UNSIGNED), 5 * MIB)
        self.addCleanup(connection.close)
        self.assertIn(b"MaxMessageLengthExceeded", connection.getresponse().read())

    def test_unfinished_xml_waits_for_memory_and_holds_up_no_usual_request(self):
        post = Signed("POST", f"/{self.bucket}?delete=", UNSIGNED)
        connections = [begin(post, 4 * MIB, expect="100-continue") for _ in range(40)]
        for connection in connections:
            self.addCleanup(connection.close)
        self.put("a", b"bytes")
        self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "a"}]})
        self.assertEqual(self.keys(), [])

        # The default memory is enough for seven at most.
        statuses = [connection.sock.recv(12)[-3:] for connection in connections]
        self.assertEqual(set(statuses), {b"100", b"503"})
        self.assertLessEqual(statuses.count(b"100"), 7)

    def test_unfinished_xml_gives_its_memory_up_for_another_token(self):
        token = shardtide("token", "create", self.bucket)["token"]
        other = client(key=shardtide("token", "s3", SHARDTIDE_TOKEN=token))
        post = Signed("POST", f"/{self.bucket}?delete=", UNSIGNED)
        for _ in range(100):
            self.addCleanup(begin(post, 300_000).close)
        keys = [{"Key": f"{number:01000}"} for number in range(400)]
        self.assertEqual(len(other.delete_objects(Bucket=self.bucket, Delete={"Objects": keys})["Deleted"]), 400)

    def test_a_page_of_long_keys_fits_in_a_connections_memory_and_the_pages_leave_none_out(self):
        self.put("z")
        keys = [f"{number:04}" + "&" * 1020 for number in range(250)]
        for key in keys:
            self.s3.copy_object(**self.at(key), CopySource=self.at("z"))
            self.s3.create_multipart_upload(**self.at(key))
        for listing, field, expected in [
            ("list_objects", "Contents", keys + ["z"]),
            ("list_objects_v2", "Contents", keys + ["z"]),
            ("list_object_versions", "Versions", keys + ["z"]),
            ("list_multipart_uploads", "Uploads", keys),
        ]:
            pages = list(self.s3.get_paginator(listing).paginate(Bucket=self.bucket))
            self.assertEqual([entry["Key"] for page in pages for entry in page[field]], expected)
            for page in pages:
                self.assertLess(int(page["ResponseMetadata"]["HTTPHeaders"]["content-length"]), 640 << 10)

    def test_a_signed_connection_is_kept_alive(self):
        request = Signed("HEAD", f"/{self.bucket}", UNSIGNED)
        connection = begin(request, 0)
        self.addCleanup(connection.close)
        answer = connection.getresponse()
        self.assertEqual((answer.status, answer.will_close), (200, False))
