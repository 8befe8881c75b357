"""Keys pass through XML unchanged, in both directions."""

from urllib.request import Request, urlopen
from xml.etree import ElementTree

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
