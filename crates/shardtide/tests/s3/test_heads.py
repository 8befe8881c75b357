"""Heads that could be read in two ways, or that say more than was signed."""

import http.client
import re
from urllib.parse import parse_qsl, urlsplit

from rig import CLUSTER, S3, Case, Signed, b3sum, client, crc32

UNSIGNED = "UNSIGNED-PAYLOAD"


def send_pairs(method, url, headers, body=b""):
    """Headers may repeat. Gives the status, S3's error code, and whether the connection ends."""
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc, timeout=60)
    connection.putrequest(method, f"{url.path}?{url.query}".rstrip("?"), skip_host=True)
    for name, value in [("host", url.netloc), ("content-length", len(body))] + [it for it in headers if it[0] != "host"]:
        connection.putheader(name, value)
    connection.endheaders(body)
    answer = connection.getresponse()
    code = re.search(rb"<Code>(\w+)</Code>", answer.read())
    connection.close()
    return answer.status, code and code[1].decode(), answer.will_close


class Heads(Case):
    def setUp(self):
        super().setUp()
        self.put("a", b"master")
        self.path = f"/{self.bucket}/a"
        self.url = S3["endpoints"][0] + self.path

    def tearDown(self):
        self.assertEqual(self.read("a"), b"master")

    def test_an_expired_link_makes_no_header(self):
        for method, call in ("GET", "get_object"), ("PUT", "put_object"):
            link = dict(parse_qsl(urlsplit(client(signature_version="s3").generate_presigned_url(call, self.at("a"), -60)).query))
            old = ("authorization", f"AWS {link['AWSAccessKeyId']}:{link['Signature']}")
            odd, sound = ("authorization", b"\xff"), ("authorization", Signed(method, self.path, UNSIGNED).headers["authorization"])
            for headers in [old], [odd, old], [old, odd], [sound, old], [old, sound]:
                for query in "", "?X-Amz-Signature=x&X-Amz-SignedHeaders=host":
                    status, _, ends = send_pairs(method, self.url + query, headers + [("date", link["Expires"])])
                    self.assertEqual((status, ends), (400, True), (method, headers, query))

    def test_a_header_that_is_listed_twice_is_refused_before_it_is_hashed(self):
        request = Signed("GET", self.path, UNSIGNED)
        request.headers["authorization"] = request.headers["authorization"].replace("=host;", "=host;host;")
        self.assertEqual(request.send(), (400, "InvalidArgument"))
        link = self.s3.generate_presigned_url("get_object", self.at("a"))
        self.assertEqual(send_pairs("GET", link.replace("=host", "=host%3Bhost"), []), (400, "InvalidArgument", True))

    def test_or_in_two_spellings(self):
        request = Signed("GET", self.path, UNSIGNED)
        request.headers["authorization"] = request.headers["authorization"].replace("=host;", "=Host;host;")
        self.assertEqual(request.send(), (400, "InvalidArgument"))

    def test_no_second_header_hides_chunks_from_their_bound(self):
        more = {"x-amz-decoded-content-length": "4", "x-amz-trailer": "x-amz-checksum-crc32"}
        headers = list(Signed("PUT", self.path, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", more).headers.items())
        body = f"4\r\ntake\r\n0\r\nx-amz-checksum-crc32:{crc32(b'take')}\r\n\r\n".encode()
        for value, status in (b"\xff", 400), (UNSIGNED, 403):
            self.assertEqual(send_pairs("PUT", self.url, [("x-amz-content-sha256", value)] + headers, body)[0], status)

    def test_a_repeated_parameter_adds_nothing_to_a_link(self):
        link = self.s3.generate_presigned_url("get_object", self.at("a"))
        self.assertEqual(send_pairs("GET", link + "&response-content-type=text/html" * 2, [])[:2], (400, "InvalidArgument"))

    def test_repeated_and_foreign_headers_that_do_no_harm_are_taken(self):
        headers = Signed("GET", self.path, UNSIGNED, {"via": "a,b"}).headers
        del headers["via"]
        pairs = [*headers.items(), ("via", "a"), ("via", "b"), ("cookie", b"caf\xe9")]
        self.assertEqual(send_pairs("GET", self.url, pairs), (200, None, False))

    def test_signed_headers_that_a_proxy_consumes_are_put_back(self):
        def through_proxy(request, name, body, instead=None):
            headers = {other: it for other, it in request.headers.items() if other != name}
            return request.method, request.url, [*headers.items(), *(instead or {}).items()], body

        signed = {"x-amz-decoded-content-length": "6"}
        for name, value, instead in [
            ("expect", "100-continue", None),
            ("expect", "100-Continue", None),
            ("transfer-encoding", "chunked", None),
            ("connection", "keep-alive", {"connection": "close"}),
            ("accept-encoding", "identity", {"accept-encoding": "br"}),
        ]:
            request = Signed("PUT", self.path, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", signed | {name: value})
            body = request.chunk(b"master") + request.chunk(b"")
            self.assertEqual(send_pairs(*through_proxy(request, name, body, instead))[:2], (200, None), name)
        for name, value in ("expect", "other"), ("if-match", "other"):
            request = Signed("PUT", self.path, UNSIGNED, {name: value})
            self.assertEqual(send_pairs(*through_proxy(request, name, b"fake"))[0], 403)

        empty = Signed("GET", self.path, UNSIGNED, {"content-length": "0"})
        del empty.headers["content-length"]
        self.assertEqual(empty.send(None), (200, None))
        empty = Signed("PUT", self.path, UNSIGNED, {"content-length": "0"})
        del empty.headers["content-length"]
        self.assertEqual([empty.send(it)[0] for it in (b"fake", iter([b"fake"]))], [403, 403])

    def test_the_tail_of_a_file_is_not_taken_for_the_whole(self):
        tail = [("content-range", "bytes 2-5/6")]
        part = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        for call, to in ("put_object", self.at("a")), ("upload_part", part | {"PartNumber": 1}):
            link = self.s3.generate_presigned_url(call, to)
            self.assertEqual(send_pairs("PUT", link, tail, b"ster")[:2], (400, "InvalidRequest"))
        self.assertNotIn("Parts", self.s3.list_parts(**part))

        api, id = CLUSTER["gateways"][0], b3sum(b"ster")
        bearer = [("authorization", f"Bearer {CLUSTER['token']}")]
        for path in "blobs", f"blobs/{id}", f"uploads/{id}/parts/1":
            self.assertEqual(send_pairs("PUT", f"{api}/v1/{path}", bearer + tail, b"ster")[0], 400)
        self.assertEqual(send_pairs("GET", f"{api}/v1/blobs/{id}", bearer)[0], 404)

    def test_metadata_that_only_looks_encoded(self):
        for note in "=?=", "=?= =?=", "=?UTF-8?B?YQ==?= =?=":
            self.refused("InvalidArgument", self.put, "a", Metadata={"note": note})
        self.put("b", Metadata={"note": "a =?= b"})

    def test_a_link_lasts_at_most_a_week(self):
        for days, answer in (7, (200, None)), (8, (403, "AccessDenied")), (36500, (403, "AccessDenied")):
            link = self.s3.generate_presigned_url("get_object", self.at("a"), days * 86400)
            self.assertEqual(send_pairs("GET", link, [])[:2], answer)

    def test_a_stored_page_is_served_in_a_sandbox(self):
        self.put("page", b"<script></script>", ContentType="text/html")
        headers = self.s3.get_object(**self.at("page"))["ResponseMetadata"]["HTTPHeaders"]
        self.assertRegex(headers["content-security-policy"], "^sandbox(?!.*allow-scripts)")
        self.assertEqual(headers["x-content-type-options"], "nosniff")
