"""Keys pass through XML unchanged, in both directions."""

from urllib.request import Request, urlopen
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from rig import S3, Case, Signed, sha256
from test_meanings import ask

UNSIGNED = "UNSIGNED-PAYLOAD"


class Xml(Case):
    def listed(self, query):
        """With no `encoding-type`, as rclone lists."""
        request = Signed("GET", f"/{self.bucket}?{query}", UNSIGNED)
        with urlopen(Request(request.url, headers=request.headers)) as answer:
            return [key.text for key in ElementTree.parse(answer).findall(".//{*}Key")]

    def test_a_carriage_return_in_a_key_is_kept_and_one_in_an_object_is_left_alone(self):
        key, data = "Icon\r", b"<a>\r\n</a>"
        self.put(key, data, ContentType="application/xml")
        self.assertEqual(self.read(key), data)
        upload = self.s3.create_multipart_upload(**self.at(key))
        for query in "", "list-type=2", "versions=", "uploads=":
            self.assertEqual(self.listed(query), [key], query)
        to = self.at(key) | {"UploadId": upload["UploadId"]}
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**to, PartNumber=1, Body=data)["ETag"]}
        done = self.s3.complete_multipart_upload(**to, MultipartUpload={"Parts": [part]})
        gone = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": key}]})
        self.assertEqual([it["Key"] for it in (upload, done, gone["Deleted"][0])], [key] * 3)

    def test_cdata_deletes_no_other_key(self):
        self.put("reel")
        self.put("reel&proxy")
        xml = b"<Delete><Object><Key>reel<![CDATA[&proxy]]></Key></Object></Delete>"
        self.assertEqual(Signed("POST", f"/{self.bucket}?delete=", UNSIGNED).send(xml), (400, "MalformedXML"))
        self.assertEqual(self.keys(), ["reel", "reel&proxy"])

    def ask(self, method, target, xml="", headers={}):
        """Gives the status, and an error's message."""
        request = Signed(method, f"/{self.bucket}{target}", sha256(xml.encode()), headers)
        answer = ask(method, request.url, xml.encode(), request.headers)
        return answer.status, answer.body and ElementTree.fromstring(answer.body).findtext("Message")

    def test_no_number_is_read_in_part(self):
        rule = ("<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><NoncurrentVersionExpiration>"
                "<NoncurrentDays>{}</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>")
        self.assertEqual(self.ask("PUT", "?lifecycle=", rule.format("\n  1000\n"))[0], 200)
        for days in "1,000", "3 650", "3.5":
            refusal = f'NoncurrentDays must be a whole number, in digits alone, not "{days}"'
            self.assertEqual(self.ask("PUT", "?lifecycle=", rule.format(days)), (400, refusal))
        self.assertEqual(self.ask("PUT", "?lifecycle=", rule.format(2**32 + 1))[0], 400)
        rules = self.s3.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"]
        self.assertEqual(rules[0]["NoncurrentVersionExpiration"], {"NoncurrentDays": 1000})

        self.put("a", b"take")
        for name in "x-amz-max-parts", "x-amz-part-number-marker":
            status = lambda text: self.ask("GET", "/a?attributes=", "", {"x-amz-object-attributes": "ETag", name: text})[0]
            self.assertEqual([status(it) for it in ("1000", "1,000", "")], [200, 400, 400])
        self.assertEqual(self.ask("PUT", "-locked", "", {"x-amz-bucket-object-lock-enabled": ""})[0], 400)

    def test_a_completion_takes_either_root_and_only_whole_numbers(self):
        to = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        etag = self.s3.upload_part(**to, PartNumber=1, Body=b"take")["ETag"]
        xml = f"<CompletedMultipartUpload><Part><ETag>{etag}</ETag><PartNumber>{{}}</PartNumber></Part></CompletedMultipartUpload>"
        for number, size, status in ("1,000", "4", 400), ("1", "4,000", 400), ("1", "4", 200):
            answer = self.ask("POST", f"/a?uploadId={to['UploadId']}", xml.format(number), {"x-amz-mp-object-size": size})
            self.assertEqual(answer[0], status, answer)

    def test_an_upload_and_its_parts_are_listed_with_an_initiator(self):
        to = self.at("a") | {"UploadId": self.s3.create_multipart_upload(**self.at("a"))["UploadId"]}
        for listed in self.s3.list_multipart_uploads(Bucket=self.bucket)["Uploads"][0], self.s3.list_parts(**to):
            self.assertEqual(listed["Initiator"], listed["Owner"])

    def test_a_copys_result_is_in_the_namespace_of_s3(self):
        self.put("a")
        copy = Signed("PUT", f"/{self.bucket}/b", UNSIGNED, {"x-amz-copy-source": f"{self.bucket}/a"})
        root = ElementTree.fromstring(ask("PUT", copy.url, headers=copy.headers).body)
        self.assertEqual(root.tag, "{http://s3.amazonaws.com/doc/2006-03-01/}CopyObjectResult")

    def test_every_error_has_a_message(self):
        for method, target, xml, words in [
            ("PUT", "_A", "", "lower-case"),
            ("GET", f"/{'a' * 1025}", "", "1,024"),
            ("GET", "/%FF", "", "UTF-8"),
            ("PUT", "?tagging=", "", "XML body"),
            ("PUT", "?tagging=", "<Tagging/>", "lacks an element"),
            ("PATCH", "/a", "", ""),
        ]:
            status, message = self.ask(method, target, xml)
            self.assertTrue(status >= 400 and message and words in message, (target, message))
        forged = Signed("GET", f"/{self.bucket}", UNSIGNED, key=S3 | {"secret_key": "wrong"})
        self.assertIn(b"check the secret key", ask("GET", forged.url, headers=forged.headers).body)

    def test_a_bucket_takes_a_hundred_of_the_fullest_lifecycle_rules(self):
        tags = [{"Key": f"k{n}", "Value": "v"} for n in range(10)]
        only = {"And": {"Prefix": "a/", "Tags": tags, "ObjectSizeGreaterThan": 1, "ObjectSizeLessThan": 9}}
        action = {"NoncurrentVersionExpiration": {"NoncurrentDays": 90, "NewerNoncurrentVersions": 3}}
        rules = [{"ID": str(n), "Status": "Enabled", "Filter": only, **action} for n in range(101)]
        put = self.s3.put_bucket_lifecycle_configuration
        put(Bucket=self.bucket, LifecycleConfiguration={"Rules": rules[:100]})
        with self.assertRaisesRegex(ClientError, "100 "):
            put(Bucket=self.bucket, LifecycleConfiguration={"Rules": rules})
        self.assertEqual(self.other.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"], rules[:100])

    def test_and_a_hundred_cors_rules_with_many_headers(self):
        headers = [f"x-{n}" for n in range(40)]
        rule = {"AllowedMethods": ["GET", "PUT", "POST", "DELETE", "HEAD"], "AllowedHeaders": headers, "ExposeHeaders": headers}
        rules = [rule | {"AllowedOrigins": [f"https://{n}.test"]} for n in range(100)]
        self.s3.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})
        self.assertEqual(self.other.get_bucket_cors(Bucket=self.bucket)["CORSRules"], rules)
