"""Who has fetched what, links that are revoked or forbidden, and tokens that are limited to a network."""

import http.client
import json
import os
import unittest
from urllib.parse import urlsplit

from privileges import Holder, api, status_of
from rig import CLUSTER, Case, b3sum, send, shardtide
from rights import refusal, soon
from test_posts import post


def status_from(address, url, token=None, **headers):
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc, source_address=(address, 0))
    headers = {name.replace("_", "-"): it for name, it in headers.items()}
    connection.request("GET", f"{url.path}?{url.query}".rstrip("?"), None, headers | ({"authorization": f"Bearer {token}"} if token else {}))
    status = connection.getresponse().status
    connection.close()
    return status


class Reads(Case):
    """The first gateway serves every request, and trusts 127.0.0.9 as a proxy."""

    def setUp(self):
        super().setUp()
        self.master = os.urandom(100)
        self.id, self.name = b3sum(self.master), f"{self.bucket}/a/master"
        self.by_id = f"{CLUSTER['gateways'][0]}/v1/blobs/{self.id}"
        self.put("a/master", self.master)
        self.ada = Holder("write", self.bucket)

    def reads(self, *args, auditor=None):
        # A search has its own gateway save first.
        self.assertEqual(api(CLUSTER["token"], "GET /v1/reads?by=nobody")[0], 200)
        lines = (auditor or Holder("audit")).run("reads", *args, "--json")
        return [json.loads(it) for it in lines.splitlines()]

    def link(self, holder, seconds=600):
        return holder.s3.generate_presigned_url("get_object", self.at("a/master"), seconds)

    def test_every_way_to_the_bytes_is_on_record_and_nothing_else(self):
        s3, at = self.ada.s3, self.at("a/master")
        s3.head_object(**at)
        self.assertEqual(status_of(Holder("read", "elsewhere").s3.get_object, **at), 403)
        self.assertEqual(status_of(s3.get_object, **at, IfNoneMatch="*"), 304)
        self.assertEqual(status_of(s3.copy_object, Bucket="elsewhere", Key="copy", CopySource=at), 403)
        self.assertEqual(self.reads(self.id), [])

        part = self.at("b/parts") | {"UploadId": s3.create_multipart_upload(**self.at("b/parts"))["UploadId"], "PartNumber": 1}
        named = {"object": {"key": "b/named", "id": self.id}}
        for fetch, expected in [
            (lambda: s3.get_object(**at, Range="bytes=10-"), (False, False, 90)),
            (lambda: self.ada.api(f"GET /v1/blobs/{self.id}"), (False, True, 100)),
            (lambda: s3.copy_object(**self.at("b/copy"), CopySource=at), (True, False, 100)),
            (lambda: s3.upload_part_copy(**part, CopySource=at, CopySourceRange="bytes=0-6"), (True, False, 7)),
            (lambda: self.ada.api(f"POST /v1/buckets/{self.bucket}/object", named), (True, True, 100)),
        ]:
            fetch()
            last = self.reads(f"s3://{self.bucket}/a/mas", "--since=1h")[-1]
            self.assertEqual((last["is_copy"], last["is_by_id"], last["bytes"]), expected)
            self.assertEqual([last[it] for it in ["by", "names", "id", "address", "link"]], [self.ada.name, [self.name], self.id, "127.0.0.1", None])
        self.s3.delete_object(**at)
        self.assertEqual([len(self.reads(*it)) for it in ([f"s3://{self.name}"], [self.id], [f"--by={self.ada.name}"])], [5] * 3)
        self.assertEqual([self.reads(self.id, it) for it in ["--until=1h", "--by=local"]], [[], []])

    def test_a_version_is_named_and_a_key_stays_text(self):
        self.s3.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": "Enabled"})
        key = "a/\x1b[2J'\n"
        first, _ = (self.put(key, os.urandom(9))["VersionId"] for _ in range(2))
        self.ada.s3.get_object(**self.at(key), VersionId=first)
        (read,) = self.reads(f"s3://{self.bucket}")
        self.assertEqual((read["version"], read["names"]), (first, [f"{self.bucket}/{key}"]))
        (line,) = Holder("audit").run("reads", f"s3://{self.bucket}").splitlines()
        self.assertRegex(line, f"^[ -~]*  {self.ada.name} from 127.0.0.1: read s3://{self.bucket}/a/[ -~]*$")

    def test_a_scoped_auditor_sees_no_other_name_and_nothing_of_an_earlier_bucket(self):
        self.put("secret/title", self.master)
        self.ada.api(f"GET /v1/blobs/{self.id}")
        auditor, folder = Holder("audit", f"{self.bucket}/a/"), f"s3://{self.bucket}/a/"
        self.assertEqual([it["names"] for it in self.reads(folder, auditor=auditor)], [[self.name]])
        for key in self.keys():
            self.s3.delete_object(**self.at(key))
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assertEqual(self.reads(folder, auditor=auditor), [])
        self.s3.create_bucket(Bucket=self.bucket)
        self.assertEqual((self.reads(folder, auditor=auditor), len(self.reads(folder))), ([], 1))

    def test_a_links_use_is_told_apart_and_one_link_can_be_revoked(self):
        links = [self.link(self.ada, it) for it in (600, 601, 602)]
        self.assertEqual(send("GET", links[0])[0], 200)
        (read,) = self.reads(self.id)
        self.assertEqual(read["by"], self.ada.name)
        self.assertNotIn(read["link"], links[0])
        self.assertIn("no whole X-Amz-Signature", refusal("token", "revoke-link", links[1][:-2]))
        for given, link in [(read["link"], links[0]), (links[1], links[1])]:
            shardtide("token", "revoke-link", given)
            soon(lambda link=link: send("GET", link) == (403, "AccessDenied"))
            self.assertIn(send("GET", link[:-64] + link[-64:].upper())[0], [400, 403])
        self.assertEqual((send("GET", links[2])[0], status_of(self.ada.s3.get_object, **self.at("a/master"))), (200, 200))

    def test_a_token_with_no_links_still_signs_its_own_requests(self):
        link, form = self.link(self.ada), self.ada.s3.generate_presigned_post(self.bucket, "a/new")
        shardtide("token", "edit", self.ada.name, "--no-links")
        soon(lambda: send("GET", link) == (403, "AccessDenied"))
        key = json.loads(self.ada.api("GET /v1/access-key")[1])["access_key"]
        self.assertEqual(status_from("127.0.0.1", link, cookie=f"own-{key}={'0' * 64}"), 403)
        self.assertEqual((post(form, b"take").status, status_of(self.ada.s3.get_object, **self.at("a/master"))), (403, 200))
        shardtide("token", "edit", self.ada.name, "--allow-links")
        soon(lambda: send("GET", link)[0] == 200)

    def test_a_token_and_its_links_work_only_from_its_networks_which_only_a_trusted_proxy_can_claim(self):
        bo = Holder("read", flags=["--from=127.0.0.1", "--from=10.2.0.0/16"])
        for url, token in [(self.by_id, bo.token), (self.link(bo), None)]:
            self.assertEqual([status_from(it, url, token) for it in ["127.0.0.1", "127.0.0.2", "127.0.0.9"]], [200, 403, 403])
            tries = [("127.0.0.9", "10.2.3.4"), ("127.0.0.2", "10.2.3.4"), ("127.0.0.9", "10.2.3.4, 10.3.0.1"), ("127.0.0.9", "unknown")]
            self.assertEqual([status_from(peer, url, token, x_forwarded_for=it) for peer, it in tries], [200, 403, 403, 403])
        self.assertEqual({it["address"] for it in self.reads(self.id)}, {"127.0.0.1", "10.2.3.4"})
        shardtide("token", "edit", bo.name, "--from-anywhere")
        soon(lambda: status_from("127.0.0.2", self.by_id, bo.token) == 200)

    def test_a_trusted_proxy_that_names_nobody_is_in_no_network(self):
        bo = Holder("read", flags=["--from=127.0.0.0/24"])
        self.assertEqual([status_from(it, self.by_id, bo.token) for it in ["127.0.0.2", "127.0.0.9"]], [200, 403])

    def test_an_upload_ends_with_its_network_or_its_link(self):
        link = urlsplit(self.ada.s3.generate_presigned_url("put_object", self.at("a/new")))
        by_token = urlsplit(f"{CLUSTER['gateways'][0]}/v1/blobs")
        for url, headers, command in [
            (link, {}, ["revoke-link", link.geturl()]),
            (by_token, {"authorization": f"Bearer {self.ada.token}"}, ["edit", self.ada.name, "--from=10.0.0.0/8"]),
        ]:
            slow = http.client.HTTPConnection(url.netloc, timeout=100)
            self.addCleanup(slow.close)
            slow.request("PUT", f"{url.path}?{url.query}".rstrip("?"), b"half", headers | {"content-length": "8"})
            shardtide("token", *command)
            # It gets 403 if it had yet to be looked at.
            self.assertIn(slow.getresponse().status, [403, 503])


if __name__ == "__main__":
    unittest.main()
