"""A bucket's CORS rules, and what they make of a browser's requests."""

from rig import S3, Case
from test_meanings import ask

EDITORS = {
    "ID": "editors",
    "AllowedOrigins": ["https://*.reel.test"],
    "AllowedMethods": ["GET", "PUT"],
    "AllowedHeaders": ["Content-Type", "x-amz-*"],
    "ExposeHeaders": ["ETag"],
    "MaxAgeSeconds": 60,
}
ANYBODY = {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}
PAGE = "https://cut.reel.test"


def permission(answer):
    prefix = "access-control-"
    return answer.status, {name.removeprefix(prefix): it for name, it in answer.getheaders() if name.startswith(prefix)}


class Cors(Case):
    def set(self, *rules):
        self.other.put_bucket_cors(Bucket=self.bucket, CORSConfiguration={"CORSRules": rules})

    def preflight(self, origin, method, headers=""):
        asked = {"origin": origin, "access-control-request-method": method, "access-control-request-headers": headers}
        return permission(ask("OPTIONS", f"{S3['endpoints'][0]}/{self.bucket}/a", headers=asked))

    def test_rules_come_back_as_given_and_wrong_ones_change_nothing(self):
        self.set(EDITORS, ANYBODY)
        for wrong in {"AllowedMethods": ["PATCH"]}, {"AllowedOrigins": ["*.*"]}, {"ExposeHeaders": ["a: b"]}:
            self.refused("InvalidRequest", self.set, ANYBODY | wrong)
        for rules in [], [ANYBODY] * 101, [ANYBODY | {"AllowedOrigins": ["a" * 70_000]}]:
            self.refused("MalformedXML", self.set, *rules)
        self.assertEqual(self.s3.get_bucket_cors(Bucket=self.bucket)["CORSRules"], [EDITORS, ANYBODY])
        self.s3.delete_bucket_cors(Bucket=self.bucket)
        self.refused("NoSuchCORSConfiguration", self.s3.get_bucket_cors, Bucket=self.bucket)

    def test_the_first_rule_that_matches_answers_a_preflight(self):
        self.assertEqual(self.preflight(PAGE, "GET"), (403, {}))
        self.set(EDITORS, ANYBODY)
        allowed = {"allow-origin": PAGE, "allow-credentials": "true", "allow-methods": "GET, PUT", "max-age": "60"}
        allowed |= {"allow-headers": "content-type, x-amz-date", "expose-headers": "ETag"}
        self.assertEqual(self.preflight(PAGE, "PUT", "content-type,X-Amz-Date"), (200, allowed))
        self.assertEqual(self.preflight("null", "GET"), (200, {"allow-origin": "*", "allow-methods": "GET"}))
        for asked in (PAGE + ".other", "PUT"), ("https://reel.test", "PUT"), (PAGE, "DELETE"), (PAGE, "GET", "range"):
            self.assertEqual(self.preflight(*asked), (403, {}))
        self.assertEqual(ask("OPTIONS", f"{S3['endpoints'][0]}/{self.bucket}").status, 400)
        for step in self.s3.delete_bucket, self.s3.create_bucket:
            step(Bucket=self.bucket)
            self.assertEqual(self.preflight(PAGE, "GET"), (403, {}))

    def test_a_page_may_read_answers_and_errors_but_still_has_to_sign(self):
        self.set(EDITORS)
        self.put("a", b"master")
        link = self.s3.generate_presigned_url("get_object", self.at("a"))
        own = ask("GET", link, headers={"origin": PAGE, "sec-fetch-site": "same-origin"})
        self.assertEqual(permission(own), (200, {}))
        for url, status in (link, 200), (link.split("?")[0], 403):
            for headers, allowed in ({"origin": PAGE}, PAGE), ({"origin": "https://other.test"}, None), ({}, None):
                answer = ask("GET", url, headers=headers)
                found = answer.status, answer.getheader("access-control-allow-origin"), answer.getheader("vary")
                self.assertEqual(found, (status, allowed, "Origin"))
