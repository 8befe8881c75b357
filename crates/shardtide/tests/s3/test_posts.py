"""Uploads by HTML form."""

import base64
import hmac
import json
import os
from urllib.parse import parse_qs, urlsplit
from xml.etree import ElementTree

from rig import MIB, S3, Case, client, crc32
from test_meanings import ask

END = b"\r\n--edge--\r\n"


def post(form, data, more=None, name="take.mov", end=END, headers=None):
    """A field whose value is None is left out."""
    head = '--edge\r\nContent-Disposition: form-data; name="{}"{}\r\n\r\n'
    fields = form["fields"] | (more or {})
    start = "".join(f"{head.format(field, '')}{it}\r\n" for field, it in fields.items() if it is not None)
    start += head.format("file", f'; filename="{name}"')
    kind = {"content-type": "multipart/form-data; boundary=edge"}
    return ask("POST", form["url"], start.encode(errors="surrogateescape") + data + end, kind | (headers or {}))


class Posts(Case):
    def form(self, key="a", fields=None, conditions=(), s3=None, **more):
        conditions = [*conditions, *({name: it} for name, it in (fields or {}).items())]
        return (s3 or self.s3).generate_presigned_post(self.bucket, key, fields, conditions, **more)

    def fails(self, status, code, answer):
        self.assertEqual((answer.status, ElementTree.fromstring(answer.body).findtext("Code")), (status, code))
        self.assertEqual(self.keys(), [])

    def test_a_tag_in_cdata_is_not_stored_empty(self):
        tagging = "<Tagging><TagSet><Tag><Key>keep</Key><Value><![CDATA[yes]]></Value></Tag></TagSet></Tagging>"
        answer = post(self.form("a", {"tagging": tagging}), b"master")
        self.assertEqual((answer.status, self.keys()), (400, []))

    def test_a_file_of_any_size_arrives_with_all_that_its_fields_say(self):
        tagging = "<Tagging><TagSet><Tag><Key>cut</Key><Value>a&amp;b</Value></Tag></TagSet></Tagging>"
        for data in b"", b"\r\n--edg\r\n", os.urandom(24_000), os.urandom(9 * MIB):
            fields = {"Content-Type": "video/mp4", "x-amz-meta-reel": "7", "acl": "private", "tagging": tagging}
            form = self.form("day/${filename}", fields | {"x-amz-checksum-crc32": crc32(data)})
            answer = post(form, data, {"x-ignore-me": "1"}, name="folder/ü +%2F?.mov")
            self.assertEqual((answer.status, answer.body), (204, b""))
            got = self.other.get_object(**self.at("day/ü +%2F?.mov"))
            self.assertEqual((got["Body"].read(), got["ETag"]), (data, answer.getheader("etag")))
            self.assertEqual((got["ContentType"], got["Metadata"], got["TagCount"]), ("video/mp4", {"reel": "7"}, 1))

    def test_a_field_may_have_any_letters(self):
        saved_as = 'attachment; filename="Zoë.mov"'
        self.assertEqual(post(self.form("a", {"Content-Disposition": saved_as}), b"take").status, 204)
        got = self.other.head_object(**self.at("a"))["ContentDisposition"]
        self.assertEqual(got.encode("latin-1").decode(), saved_as)

    def test_a_name_that_cannot_be_read_is_never_taken_as_empty(self):
        in_latin_1 = "scène.mov".encode("latin-1").decode(errors="surrogateescape")
        for name in in_latin_1, "", "folder/", "folder\\":
            self.fails(400, "InvalidArgument", post(self.form("day/${filename}"), b"take", name=name))
        self.assertEqual(post(self.form("a"), b"take", name=in_latin_1).status, 204)

    def test_any_name_stays_one_value_in_a_redirect(self):
        form = self.form(conditions=[["starts-with", "$success_action_redirect", "http://page.test/"]])
        redirect = {"success_action_redirect": "http://page.test/done?file=${filename}"}
        for name in "take 1.mov", "a&admin=1", "#1 + é%20.mov":
            answer = post(form, b"take", redirect, name=name)
            query = parse_qs(urlsplit(answer.getheader("location")).query)
            self.assertEqual((answer.status, query["file"], sorted(query)), (303, [name], ["bucket", "etag", "file", "key"]))

    def test_a_name_stays_text_in_a_tag_and_stands_for_every_variable(self):
        tagging = "<Tagging><TagSet><Tag><Key>from</Key><Value>${filename}</Value></Tag></TagSet></Tagging>"
        form = self.form("${filename}", conditions=[["starts-with", "$tagging", ""]])
        self.fails(400, "InvalidArgument", post(form, b"take", {"tagging": "${filename}" * 1000}, name="x" * 1000))
        for name in "R&D.mov", "a&amp;b", "a<!--b-->":
            answer = post(form, b"take", {"key": "${filename}/${filename}", "tagging": tagging}, name=name)
            self.assertEqual(answer.status, 204)
            self.assertEqual(self.other.get_object_tagging(**self.at(f"{name}/{name}"))["TagSet"], [{"Key": "from", "Value": name}])

    def test_a_location_is_a_url(self):
        form = self.form("day 1/a&b", {"success_action_status": "201"})
        answer, url = post(form, b"take"), form["url"] + "/day%201%2Fa%26b"
        self.assertEqual((answer.getheader("location"), ElementTree.fromstring(answer.body).findtext("Location")), (url, url))

    def test_a_size_may_be_text_or_a_float_and_a_policy_in_lines(self):
        for most in "four", 4.5, -4, "inf", None:
            self.fails(400, "InvalidPolicyDocument", post(self.form(conditions=[["content-length-range", 0, most]]), b"take"))
        for most in "4", 4.0:
            form = self.form(conditions=[["content-length-range", "0", most]])
            lines = base64.encodebytes(base64.b64decode(form["fields"]["policy"]))
            signature = b"AWS4" + S3["secret_key"].encode()
            for text in *form["fields"]["x-amz-credential"].split("/")[1:], lines.decode():
                signature = hmac.digest(signature, text.encode(), "sha256")
            for more in {}, {"policy": lines.decode(), "x-amz-signature": signature.hex()}:
                self.fails(400, "EntityTooLarge", post(form, b"takes", more))
                self.assertEqual(post(form, b"take", more).status, 204)
                self.s3.delete_object(**self.at("a"))

    def test_a_form_of_version_2_is_refused_with_its_cure(self):
        answer = post(self.form(s3=client(signature_version="s3")), b"take")
        self.fails(403, "AccessDenied", answer)
        self.assertIn(b"AWS_DEFAULT_REGION=shardtide", answer.body)

    def test_the_form_chooses_its_answer(self):
        for asked, status in ("200", 200), ("404", 204), ("201", 201):
            answer = post(self.form("a&b", {"success_action_status": asked}), b"take")
            self.assertEqual(answer.status, status)
        self.assertEqual(ElementTree.fromstring(answer.body).findtext("Key"), "a&b")
        answer = post(self.form("a&b", {"success_action_redirect": "http://page.test/done?job=1"}), b"take")
        etag = answer.getheader("etag").replace('"', "%22")
        location = f"http://page.test/done?job=1&bucket={self.bucket}&key=a%26b&etag={etag}"
        self.assertEqual((answer.status, answer.getheader("location")), (303, location))

    def test_a_form_does_only_what_its_policy_allows(self):
        form = self.form("day/${filename}", conditions=[["starts-with", "$Content-Type", "video/"]])
        form["fields"]["Content-Type"] = "video/mp4"
        types = [{"Content-Type": it} for it in (None, "text/html", "video/mp4,text/html")]
        for more in {"key": "night/a"}, {"x-amz-meta-a": "b"}, {"bucket": "other"}, {"policy": None}, *types:
            self.fails(403, "AccessDenied", post(form, b"take", more))
        self.fails(403, "AccessDenied", post(form | {"url": form["url"] + "-2"}, b"take"))
        self.fails(400, "InvalidArgument", post(form, b"take", {"Key": "night/a"}))
        self.fails(400, "InvalidArgument", post(form, b"take", {"key": None}))
        self.fails(400, "InvalidRequest", post(form | {"url": form["url"] + "?tagging"}, b"take"))
        self.fails(400, "InvalidRequest", post(form, b"take", headers={"x-amz-date": "20900101T000000Z"}))
        policy = json.loads(base64.b64decode(form["fields"]["policy"])) | {"expiration": "2090-01-01T00:00:00Z"}
        changed = {"policy": base64.b64encode(json.dumps(policy).encode()).decode()}
        self.fails(403, "SignatureDoesNotMatch", post(form, b"take", changed))
        self.fails(403, "AccessDenied", post(self.form(ExpiresIn=-5), b"take"))
        self.fails(403, "InvalidAccessKeyId", post(self.form(s3=client(key=S3 | {"access_key": "0" * 24})), b""))
        for fields in {"acl": "public-read"}, {"x-amz-server-side-encryption": "aws:kms"}, {"x-amz-copy-source": "b/k"}:
            self.fails(501, "NotImplemented", post(self.form(fields=fields), b"take"))

    def test_a_file_that_is_cut_short_or_not_as_promised_is_not_stored(self):
        form = self.form(conditions=[["content-length-range", 4, 30_000]])
        self.fails(400, "EntityTooSmall", post(form, bytes(3)))
        self.fails(400, "EntityTooLarge", post(form, bytes(30_001)))
        for size in 100, 29_000:
            for end in b"", END[:6]:
                self.fails(400, "MalformedPOSTRequest", post(form, bytes(size), end=end))
        self.fails(400, "BadDigest", post(self.form(fields={"x-amz-checksum-crc32": crc32(b"take")}), b"fake"))
        self.assertEqual([post(form, bytes(size)).status for size in (4, 30_000)], [204, 204])

    def test_a_form_with_a_second_file_saves_neither(self):
        def then(*heads, value=b"more"):
            return b"".join(b"\r\n--edge\r\nContent-Disposition: form-data; " + it + b"\r\n\r\n" + value for it in heads) + END

        for data in b"", b"take", bytes(9 * MIB):
            for second in b'name="file"', b'name="file"; filename="2.mov"', b'name="other"; filename="sc\xe8ne.mov"':
                self.fails(400, "InvalidArgument", post(self.form(), data, end=then(b'name="submit"', second)))
        self.fails(400, "MalformedPOSTRequest", post(self.form(), b"take", end=then(b"x" * MIB)))
        unnamed = b'name="file"; filename=""'
        self.fails(400, "InvalidArgument", post(self.form(), b"take", end=then(unnamed)))
        ignored = then(b'name="filename"', value=bytes(50_000)).removesuffix(END) + then(unnamed, value=b"")
        self.assertEqual((post(self.form(), b"take", end=ignored).status, self.read("a")), (204, b"take"))
