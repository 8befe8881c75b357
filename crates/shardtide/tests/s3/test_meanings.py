"""Whatever bears on what is stored, deleted or returned is obeyed or refused."""

import base64
import hashlib
import http.client
import time
from urllib.parse import urlsplit

from botocore import auth, awsrequest, credentials
from rig import CLUSTER, S3, Case, Signed, b3sum, crc32, send, sha256

API = CLUSTER["gateways"][0]
BEARER = {"authorization": f"Bearer {CLUSTER['token']}"}


def ask(method, url, body=b"", headers={}):
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc)
    connection.request(method, f"{url.path}?{url.query}".rstrip("?"), body, headers)
    answer = connection.getresponse()
    answer.body = answer.read()
    connection.close()
    return answer


class Meanings(Case):
    def signed(self, method, target, body=b"", **headers):
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        request = Signed(method, f"/{self.bucket}{target}", sha256(body), headers)
        return ask(method, request.url, body, {name: it.encode() for name, it in request.headers.items()})

    def delete(self, inner):
        return self.signed("POST", "?delete=", f"<Delete><Object>{inner}</Object></Delete>".encode())

    def test_a_plus_in_a_copys_source_is_a_space(self):
        for key in "final cut", "final+cut":
            self.put(key, key.encode())
        for source, key in ("final+cut", "final cut"), ("final%2Bcut", "final+cut"):
            self.assertEqual(self.signed("PUT", "/copy", x_amz_copy_source=f"{self.bucket}%2F{source}").status, 200)
            self.assertEqual(self.read("copy"), key.encode())

    def test_not_modified_announces_no_body(self):
        etag = self.put("a", b"take", CacheControl="max-age=7")["ETag"]
        for method in "GET", "HEAD":
            answer = self.signed(method, "/a", if_none_match=etag)
            found = answer.status, answer.getheader("content-length"), answer.getheader("cache-control")
            self.assertEqual(found, (304, None, "max-age=7"))

    def test_metadata_comes_back_as_it_was_sent(self):
        for note in "=?utf-8?q?Caf=C3=A9?= by =?utf-8?q?Ren=C3=A9?=", "=?iso-8859-1?q?=C3=A9?=", "=?UTF-8?B?w6k=?=":
            self.put("a", Metadata={"note": note})
            self.assertEqual(self.s3.head_object(**self.at("a"))["Metadata"], {"note": note})

    def test_weak_tags_lists_and_stars(self):
        etag = self.put("a", b"take")["ETag"]
        copy = {"x_amz_copy_source": f"{self.bucket}/a"}
        for method, target, headers, status in [
            ("GET", "/a", {"if_none_match": f"W/{etag}"}, 304),
            ("GET", "/a", {"if_match": f"W/{etag}"}, 412),
            ("GET", "/a", {"if_match": '"*"'}, 412),
            ("PUT", "/b", copy | {"x_amz_copy_source_if_none_match": f"W/{etag}"}, 412),
            ("PUT", "/a", {"if_match": f"W/{etag}"}, 412),
            ("PUT", "/a", {"if_match": f'"other", {etag}'}, 501),
            ("DELETE", "/a", {"if_match": f"W/{etag}"}, 412),
        ]:
            self.assertEqual(self.signed(method, target, **headers).status, status, (method, headers))
        self.delete(f"<Key>a</Key><ETag>W/{etag}</ETag>")
        self.assertEqual(self.keys(), ["a"])
        self.delete("<Key>a</Key><ETag>*</ETag>")
        self.assertEqual(self.keys(), [])

    def test_a_batch_delete_may_refer_to_an_emoji(self):
        for key in "take \U0001f3ac", "take &#127916;":
            self.put(key)
        self.assertEqual(self.delete("<Key>take &#127916;</Key>").status, 200)
        self.assertEqual(self.keys(), ["take &#127916;"])

    def test_attributes_within_the_limits_are_stored(self):
        odd = {"expires": "0", "content-disposition": 'attachment; filename="René.mov"'}
        self.assertEqual(self.signed("PUT", "/a", b"take", **odd).status, 200)
        answer = self.signed("GET", "/a")
        self.assertEqual({name: answer.getheader(name).encode("latin-1").decode() for name in odd}, odd)
        many = {f"x-amz-meta-{number}": "v" for number in range(500)}
        self.assertEqual(self.signed("PUT", "/a", **many).status, 200)

    def test_a_link_may_name_its_download_in_any_language(self):
        self.put("a", b"take")
        link = lambda name: self.s3.generate_presigned_url("get_object", self.at("a") | {"ResponseContentDisposition": name})
        self.assertEqual(ask("GET", link("Amélie")).getheader("content-disposition").encode("latin-1").decode(), "Amélie")
        self.assertEqual(ask("GET", link("a\nb")).status, 400)

    def test_a_range_of_an_empty_object_is_told_its_size(self):
        self.put("a")
        answer = self.signed("GET", "/a", range="bytes=0-9")
        self.assertEqual((answer.status, answer.getheader("content-range")), (416, "bytes */0"))
        self.assertIn(b"<ActualObjectSize>0</ActualObjectSize>", answer.body)
        self.assertEqual(self.read("a", PartNumber=1), b"")

    def test_a_link_may_be_for_a_bucket(self):
        for method, call in ("GET", "list_objects"), ("GET", "list_objects_v2"), ("HEAD", "head_bucket"):
            link = self.s3.generate_presigned_url(call, {"Bucket": self.bucket})
            self.assertEqual(ask(method, link).status, 200, call)
            self.assertEqual(ask(method, link.replace(self.bucket, "other")).status, 403)

    def test_a_detour_skips_no_check(self):
        path, odd = f"/{self.bucket}/a", {"expires": "0"}
        self.assertEqual(Signed("PUT", path, sha256(b"take"), odd).send(b"fake")[0], 400)
        self.assertEqual(Signed("PUT", path, sha256(b"take"), odd).send(b"take", {"expires": "1"})[0], 403)
        self.assertEqual(Signed("PUT", path, sha256(b""), odd | {"x-amz-acl": "public-read"}).send()[0], 501)
        self.assertEqual(Signed("PUT", f"{path}?response-content-type=x", sha256(b"")).send()[0], 501)
        self.assertEqual(send("PUT", S3["endpoints"][0] + path, b"take", odd)[0], 403)
        chunked = odd | {"x-amz-trailer": "x-amz-checksum-crc32", "x-amz-decoded-content-length": "4"}
        for claimed, status in (b"fake", 400), (b"take", 200):
            self.assertEqual(self.keys(), [])
            request = Signed("PUT", path, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", chunked)
            body = request.chunk(b"take") + request.chunk(b"") + request.trailer(f"x-amz-checksum-crc32:{crc32(claimed)}")
            self.assertEqual(request.send(body)[0], status)
        other = Signed("POST", f"/{self.bucket}?delete=", sha256(b"other"))
        self.assertEqual(other.send(b"<Delete><Object><Key>a</Key></Object></Delete>")[0], 400)
        self.assertEqual(self.read("a"), b"take")
        self.assertEqual(send("PUT", self.s3.generate_presigned_url("put_object", self.at("a")), b"", odd), (200, None))

    def test_a_hash_that_a_link_signs_is_checked_or_refused(self):
        key, url = credentials.Credentials(S3["access_key"], S3["secret_key"]), f"{S3['endpoints'][0]}/{self.bucket}/a"
        old = awsrequest.AWSRequest("PUT", url, headers={"x-amz-content-sha256": sha256(b"take")})
        auth.HmacV1QueryAuth(key).add_auth(old)
        self.assertEqual(send("PUT", old.url, b"fake")[0], 403)
        new = awsrequest.AWSRequest("PUT", f"{url}?X-Amz-Content-Sha256={sha256(b'take')}")
        auth.S3SigV4QueryAuth(key, "s3", S3["region"]).add_auth(new)
        for header in {}, {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"}, {"x-amz-content-sha256": sha256(b"fake")}:
            self.assertEqual(send("PUT", new.url, b"fake", header)[0], 400)
        self.assertEqual(self.keys(), [])
        self.assertEqual(send("PUT", new.url, b"take")[0], 200)

    def test_a_completion_is_checked_against_its_md5_and_can_be_read_whatever_its_key(self):
        for key in "a", "bell\a":
            upload = self.at(key) | {"UploadId": self.s3.create_multipart_upload(**self.at(key))["UploadId"]}
            part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=b"take")["ETag"]}
            xml = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{part['ETag']}</ETag></Part></CompleteMultipartUpload>"
            target = f"/{key.replace(chr(7), '%07')}?uploadId={upload['UploadId']}"
            wrong = base64.b64encode(hashlib.md5(b"other").digest()).decode()
            self.assertIn(b"BadDigest", self.signed("POST", target, xml.encode(), content_md5=wrong).body)
            self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})

    def test_the_http_api_obeys_or_refuses_too(self):
        data = self.bucket.encode()
        blob, etag = f"{API}/v1/blobs/{b3sum(data)}", f'"{b3sum(data)}"'
        chunks = b"%x\r\n%b\r\n0\r\n\r\n" % (len(data), data)
        self.assertEqual(ask("PUT", blob, chunks, BEARER | {"transfer-encoding": "gzip, chunked"}).status, 501)
        for name, status in ("content-encoding", 415), ("content-md5", 400), ("if-none-match", 400):
            self.assertEqual(ask("PUT", blob, data, BEARER | {name: "x"}).status, status)
        self.assertEqual(ask("PUT", f"{blob}?holder=bob", data, BEARER).status, 400)
        self.assertEqual(ask("GET", blob, headers=BEARER).status, 404)
        self.assertEqual(ask("PUT", blob, chunks, BEARER | {"transfer-encoding": "chunked"}).status, 201)
        self.assertEqual(ask("PUT", f"{blob}/hold?holder=bob", headers=BEARER).status, 400)
        self.assertEqual(ask("DELETE", blob, headers=BEARER | {"if-match": '"other"'}).status, 400)
        for name, ours, other in ("if-match", 206, 412), ("if-none-match", 304, 206), ("if-range", 206, 200):
            for tag, status in (etag, ours), ('"other"', other):
                self.assertEqual(ask("GET", blob, headers=BEARER | {"range": "bytes=1-2", name: tag}).status, status)

    def test_no_cache_may_answer_in_a_gateways_place(self):
        blob = f"{API}/v1/blobs/{b3sum(self.bucket.encode())}"
        for answer in ask("GET", blob, headers=BEARER), ask("GET", f"{API}/v1/access-key", headers=BEARER), self.signed("GET", "/a"):
            self.assertEqual(answer.getheader("cache-control"), "no-store")
        self.put("a", self.bucket.encode())
        self.assertEqual(ask("GET", blob, headers=BEARER).getheader("cache-control"), "private, no-cache")

    def test_a_refusal_reaches_a_client_that_sends_slowly_before_it_reads(self):
        def slowly():
            for _ in range(40):
                time.sleep(0.1)
                yield bytes(10_000)

        headers = BEARER | {"content-length": "400000", "content-range": "bytes 0-399999/400001"}
        self.assertEqual(ask("PUT", f"{API}/v1/blobs", slowly(), headers).status, 400)

    def test_only_its_connections_end_ends_the_refusal_of_a_body_that_will_not_come(self):
        headers = BEARER | {"expect": "100-continue", "content-length": "5", "content-range": "bytes 0-4/6"}
        answer = ask("PUT", f"{API}/v1/blobs", None, headers)
        framing = answer.getheader("content-length"), answer.getheader("transfer-encoding")
        self.assertEqual((answer.status, framing), (400, (None, None)))
        self.assertIn(b"content-range", answer.body)
