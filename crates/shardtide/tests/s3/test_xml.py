"""Keys pass through XML unchanged, in both directions."""

from urllib.request import Request, urlopen
from xml.etree import ElementTree

from botocore.exceptions import ClientError
from rig import Case, Signed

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
