"""A request is understood in every form that HTTP and S3 allow, and with words that change nothing."""

import re
from datetime import timedelta
from urllib.parse import quote
from xml.etree import ElementTree

from botocore import auth, awsrequest, credentials
from rig import S3, Case, Signed, b3sum, send, sha256
from test_meanings import API, BEARER, ask

DATES = [
    "%a, %d %b %Y %T GMT",
    "%A, %d-%b-%y %T GMT",
    "%a %b %e %T %Y",
    "%a, %-d %b %Y %T GMT",
    "%a, %d %b %Y %T UTC",
    "%a, %d %b %Y %T +0000",
    "%FT%TZ",
]
KEY = credentials.Credentials(S3["access_key"], S3["secret_key"])


class Forms(Case):
    def setUp(self):
        super().setUp()
        self.etag = self.put("a", b"master")["ETag"]
        self.source = {"x-amz-copy-source": f"{self.bucket}/a"}
        self.url = f"{S3['endpoints'][0]}/{self.bucket}"

    def tearDown(self):
        self.assertEqual(self.read("a"), b"master")

    def ask(self, method, target, headers=None, body=b"", unsigned=None):
        headers, unsigned = headers or {}, unsigned or {}
        as_signed = {name: re.sub(" +", " ", it) for name, it in headers.items()}
        request = Signed(method, f"/{self.bucket}{target}", sha256(body), as_signed)
        sent = request.headers | headers | unsigned
        return ask(method, request.url, body, {name: it.encode() for name, it in sent.items()})

    def test_a_read_ignores_what_it_does_not_know(self):
        for target in "/a?metadata=true", "/a?v=7", "?list-type=2&metadata=true", "?location=&x=", "/a?x-amz-new=1":
            self.assertEqual(self.ask("GET", target, {"x-amz-new": "1", "x-amz-acl": "public-read"}).status, 200, target)

    def test_a_read_may_name_the_owner_in_its_url(self):
        for target in "/a?x-amz-expected-bucket-owner=shardtide", "?X-Amz-Expected-Bucket-Owner=shardtide":
            self.assertEqual(self.ask("GET", target).status, 200, target)

    def test_but_no_subresource_condition_or_encryption(self):
        for method, target, headers in [
            ("HEAD", "/a?acl=", {}),
            ("GET", "/a?annotation=", {}),
            ("GET", "?versionId=7", {}),
            ("GET", "?metadataConfiguration=", {}),
            ("GET", "/a?X-Amz-Server-Side-Encryption-Customer-Algorithm=AES256", {}),
            ("GET", "/a", {"x-amz-server-side-encryption-customer-algorithm": "AES256"}),
            ("GET", "/a", {"x-amz-expected-bucket-owner": "123456789012"}),
            ("GET", "/a?x-amz-expected-bucket-owner=123456789012", {}),
            ("GET", "/a", {"x-amz-if-match-size": "1"}),
            ("GET", "", {"if-match": "not, one tag"}),
        ]:
            self.assertEqual(self.ask(method, target, headers).status, 501, (target, headers))

    def test_nor_where_another_kind_of_listing_begins(self):
        for query in "start-after=a", "continuation-token=a", "key-marker=a", "list-type=2&marker=a", "marker=a&versions=":
            self.assertEqual(self.ask("GET", f"?{query}").status, 501, query)

    def test_a_write_may_say_what_changes_nothing(self):
        inert = {"x-amz-request-payer": "requester", "x-amz-acl": "private", "x-amz-tagging": "", "x-amz-storage-class": "STANDARD"}
        repeated = inert | {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-mode": "420"}
        self.assertEqual(self.ask("PUT", "/b?x-amz-acl=private", repeated, b"take").status, 200)
        upload = re.search("<UploadId>(.*)</UploadId>", self.ask("POST", "/b?uploads=", repeated).body.decode())[1]
        for more in {}, self.source:
            self.assertEqual(self.ask("PUT", f"/b?partNumber=1&uploadId={upload}", repeated | more).status, 200)
        xml = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{self.etag}</ETag></Part></CompleteMultipartUpload>"
        self.assertEqual(self.ask("POST", f"/b?uploadId={upload}", repeated, xml.encode()).status, 200)
        self.assertEqual((self.read("b"), self.s3.head_object(**self.at("b"))["Metadata"]), (b"master", {"mode": "420"}))
        self.assertEqual(self.ask("DELETE", "/b", inert | {"x-amz-bypass-governance-retention": "true"}).status, 204)

    def test_but_nothing_else(self):
        for method in "PUT", "DELETE":
            for query in "renameObject=", "new=", "x-amz-acl=public-read", "X-Amz-Tagging=a", "x-amz-meta-a=b", "x-amz-copy-source=b":
                self.assertEqual(self.ask(method, f"/a?{query}").status, 501, query)
            for name in "x-amz-write-offset-bytes", "x-amz-new", "x-amz-if-match-size", "if-unmodified-since", "x-amz-expected-bucket-owner":
                self.assertEqual(self.ask(method, "/a", {name: "6"}).status, 501, name)

    def test_only_a_proxys_headers_need_no_signature(self):
        added = {"X-Amz-Cf-Id": "example"}
        for method, call in ("PUT", "put_object"), ("GET", "get_object"):
            link = self.s3.generate_presigned_url(call, self.at("b"))
            self.assertEqual(send(method, link, headers=added), (200, None))
            for other in self.source, {"x-amz-new": "1"}, {"x-amz-request-payer": "requester"}:
                self.assertEqual(send(method, link, headers=added | other)[0], 403)
        self.assertEqual(self.ask("PUT", "/b", unsigned=added).status, 200)
        self.assertEqual(self.ask("PUT", "/b", {"x-amz-cf-id": "signed by the proxy"}).status, 200)

    def test_dates(self):
        modified = self.s3.head_object(**self.at("a"))["LastModified"]
        for form in DATES:
            for days, unchanged in (-400, False), (400, True):
                date = (modified + timedelta(days)).strftime(form)
                statuses = [self.ask("GET", "/a", {name: date}).status for name in ("if-modified-since", "if-unmodified-since")]
                statuses.append(self.ask("PUT", "/b", self.source | {"x-amz-copy-source-if-unmodified-since": date}).status)
                self.assertEqual(statuses, [304, 200, 200] if unchanged else [200, 412, 412], date)
                self.assertEqual(self.ask("GET", "/a", {"range": "bytes=1-", "if-range": date}).body, b"master")
            self.assertEqual(self.ask("GET", "/a", {"range": "bytes=1-", "if-range": modified.strftime(form)}).body, b"aster")
        for name in "if-modified-since", "if-unmodified-since":
            self.assertEqual(self.ask("GET", "/a", {name: "0"}).body, b"master")
            self.assertEqual(self.ask("PUT", "/c", self.source | {f"x-amz-copy-source-{name}": "0"}).status, 400)

    def on_both_ports(self, headers):
        """`TAG` stands for the ETag."""
        id = b3sum(b"master")
        tagged = lambda etag: {name: it.replace("TAG", etag) for name, it in headers.items()}
        native = BEARER | {name: it.encode() for name, it in tagged(f'"{id}"').items()}
        return self.ask("GET", "/a", tagged(self.etag)), ask("GET", f"{API}/v1/blobs/{id}", headers=native)

    def test_ranges(self):
        for asked, status, body in [
            ("Bytes=1-2", 206, b"as"),
            ("bytes=, 1-2,", 206, b"as"),
            ("bytes=1-" + "9" * 30, 206, b"aster"),
            ("bytes=-" + "9" * 30, 206, b"master"),
            ("bytes=0-1, 3-4", 200, b"master"),
            ("frames=0-1", 200, b"master"),
        ]:
            for answer in self.on_both_ports({"range": asked}):
                self.assertEqual((answer.status, answer.body), (status, body), asked)
        self.assertEqual([it.status for it in self.on_both_ports({"range": f"bytes={'9' * 30}-"})], [416, 416])
        self.assertEqual([it.status for it in self.on_both_ports({"range": "bytes=4-2"})], [200, 416])
        self.put("empty")
        self.assertEqual(self.read("empty", Range="bytes=-5"), b"")

    def test_lists_of_tags(self):
        for tags, listed in ('W/"x", TAG', True), (",TAG,", True), ('"é", TAG', True), ('"a,*,b"', False), (",", False):
            for name, statuses in ("if-match", (412, 200)), ("if-none-match", (200, 304)):
                self.assertEqual([it.status for it in self.on_both_ports({name: tags})], [statuses[listed]] * 2, tags)
        for method in "PUT", "DELETE":
            for tags in "", ",", '"other",', "no tag":
                self.assertEqual(self.ask(method, "/a", {"if-match": tags}).status, 412, tags)
        self.assertEqual(self.ask("PUT", "/a", {"if-match": f"{self.etag},"}, b"master").status, 200)

    def by_botocore(self, headers, region=S3["region"], signer=auth.S3SigV4Auth, body=b"take"):
        request = awsrequest.AWSRequest("PUT", f"{self.url}/b%20%C3%A9?x-id=Put%20Object", headers, body)
        signer(KEY, "s3", region).add_auth(request)
        return request.url, {name: it.encode() for name, it in request.headers.items()}

    def test_white_space_in_a_signed_header(self):
        for space in "\t", "\u00a0", "\u202f", "\u3000":
            name = {"content-disposition": f"1.00{space}PM"}
            # Go's SDK signs it as it is, and Python's as a blank.
            self.assertEqual(self.ask("PUT", "/b", name).status, 200)
            self.assertEqual(self.ask("GET", "/b").getheader("content-disposition").encode("latin-1").decode(), f"1.00{space}PM")
            self.assertEqual(self.ask("PUT", "/a", name, unsigned={"content-disposition": f"2.00{space}PM"}).status, 403)
            url, headers = self.by_botocore(name)
            self.assertEqual(send("PUT", url, b"take", headers), (200, None))

    def test_a_signature_may_be_for_any_region_and_have_its_date_in_date(self):
        for url, headers in self.by_botocore({}, "US"), self.by_botocore({"Date": ""}):
            self.assertEqual(send("PUT", url, b"take", headers), (200, None))
            self.assertEqual(send("PUT", url, b"fake", headers), (400, "XAmzContentSHA256Mismatch"))
            self.assertEqual(send("PUT", url.replace("/b%20%C3%A9", "/a"), b"take", headers), (403, "SignatureDoesNotMatch"))
            self.assertEqual(send("PUT", url, b"take", headers | self.source), (403, "AccessDenied"))
        link, _ = self.by_botocore({}, "US", auth.S3SigV4QueryAuth, None)
        self.assertEqual(send("PUT", link, b"take"), (200, None))
        self.assertEqual(send("PUT", link.replace("Expires=3600", "Expires=3601"), b"take"), (403, "SignatureDoesNotMatch"))

        class Stale(auth.S3SigV4Auth):
            def _modify_request_before_signing(self, request):
                request.context["timestamp"] = "20200101T000000Z"
                super()._modify_request_before_signing(request)

        url, headers = self.by_botocore({"Date": ""}, signer=Stale)
        self.assertEqual(send("PUT", url, b"take", headers), (403, "RequestTimeTooSkewed"))

    def test_a_key_that_xml_cannot_carry(self):
        for odd in "\x01", "\uffff":
            key, reference = f"odd{odd}", f"odd&#x{ord(odd):x};"
            self.put(key)
            self.assertEqual(self.keys(), ["a", key])
            self.assertIn(f"<Key>{reference}</Key>".encode(), self.ask("GET", "").body)
            for method, target in ("PUT", f"/a?{quote(odd)}="), ("GET", f"?max-keys={quote(odd)}"):
                self.assertIn(f"\\u{{{ord(odd):x}}}", ElementTree.fromstring(self.ask(method, target).body).findtext("Message"))
            self.s3.list_buckets(Prefix=odd)
            delete = lambda *objects: self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
            self.assertIn(f"odd\\u{{{ord(odd):x}}}", delete({"Key": key, "ETag": '"other"'})["Errors"][0]["Message"])
            self.assertEqual(delete({"Key": key}, {"Key": "plain"})["Deleted"], [{}, {"Key": "plain"}])
            self.put(key)
            xml = f"<Delete><Object><Key>{reference}</Key></Object></Delete>"
            ElementTree.fromstring(self.ask("POST", "?delete=", body=xml.encode()).body)
            self.assertEqual(self.keys(), ["a"])
