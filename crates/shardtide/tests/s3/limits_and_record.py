"""Who may lock what, and whether the events and the access log tell all that was done, and no more."""

import json
import os
import subprocess
import time
import unittest
from pathlib import Path

from privileges import ADMIN, Holder, api, status_of, unique
from rig import CLUSTER, b3sum, content_id, shardtide
from versioning import after


def events(*flags, token=CLUSTER["token"]):
    lines = subprocess.check_output(["shardtide", "events", "--json", *flags, "--token", token])
    return [json.loads(line) for line in lines.splitlines()]


def vault(mode=None):
    """A key in a new bucket with Object Lock, whose default lasts two days."""
    ADMIN.create_bucket(Bucket=(bucket := unique()), ObjectLockEnabledForBucket=True)
    if mode:
        rule = {"DefaultRetention": {"Mode": mode, "Days": 2}}
        ADMIN.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
    return {"Bucket": bucket, "Key": "master"}


def lock(mode, **length):
    return {"ObjectLockMode": mode, "ObjectLockRetainUntilDate": after(**length)}


def lock_of(at):
    head = ADMIN.head_object(**at)
    return {name: head[name] for name in lock("")}


class Locks(unittest.TestCase):
    def statuses(self, holder, at, mode="COMPLIANCE", **length):
        """Of every way to set a retention."""
        ADMIN.put_object(**at, Body=b"master")
        asked = {"Bucket": at["Bucket"], **lock(mode, **length)}
        return {
            status_of(holder.s3.put_object, **asked, Key=unique()),
            status_of(holder.s3.copy_object, **asked, Key=unique(), CopySource=at),
            status_of(holder.s3.create_multipart_upload, **asked, Key=unique()),
            status_of(holder.s3.put_object_retention, **at, Retention={"Mode": mode, "RetainUntilDate": after(**length)}),
        }

    def test_a_writer_locks_for_compliance_no_longer_than_the_buckets_default(self):
        ada = Holder("write")
        for default in None, "GOVERNANCE":
            self.assertEqual(self.statuses(ada, vault(default), minutes=10), {403})
            self.assertEqual(self.statuses(ada, vault(default), "GOVERNANCE", days=999), {200})
        self.assertEqual(self.statuses(ada, vault("COMPLIANCE"), days=3), {403})
        self.assertEqual(self.statuses(ada, vault("COMPLIANCE"), days=2, minutes=1), {200})

    def test_or_than_its_token_allows(self):
        tool = Holder("write", flags=["--longest-lock", "30d"])
        self.assertEqual(json.loads(tool.api("GET /v1/whoami")[1])["longest_lock_seconds"], 30 * 24 * 3600)
        self.assertEqual(events()[-1]["command"], f"token create {tool.name} --role write --longest-lock 2592000s")
        for default in None, "COMPLIANCE":
            self.assertEqual(self.statuses(tool, vault(default), days=30, minutes=1), {200})
            self.assertEqual(self.statuses(tool, vault(default), days=31), {403})

    def test_a_tokens_limit_of_years_allows_as_many_with_a_leap_day(self):
        tool = Holder("write", flags=["--longest-lock", "2y"])
        self.assertEqual(self.statuses(tool, vault(), days=731), {200})
        self.assertEqual(self.statuses(tool, vault(), days=732), {403})

    def test_a_writer_may_repeat_the_retention_that_a_version_has(self):
        ADMIN.put_object(**(at := vault()), **lock("COMPLIANCE", days=9))
        Holder("write").s3.put_object_retention(**at, Retention=ADMIN.get_object_retention(**at)["Retention"])

    def test_no_uploader_avoids_a_default_for_compliance(self):
        ingest = Holder("add")
        for asked in lock("GOVERNANCE", minutes=5), lock("GOVERNANCE", days=9), lock("COMPLIANCE", minutes=5):
            at = vault("COMPLIANCE")
            first, retry = (ingest.s3.put_object(**at, **asked)["VersionId"] for _ in range(2))
            self.assertEqual((lock_of(at)["ObjectLockMode"], retry), ("COMPLIANCE", first))
            self.assertTrue(after(hours=47) < lock_of(at)["ObjectLockRetainUntilDate"] < after(hours=49))
        for writer, asked in (ingest.s3, lock("COMPLIANCE", days=2)), (ADMIN, lock("GOVERNANCE", minutes=5)):
            writer.put_object(**(at := vault("COMPLIANCE")), **asked)
            self.assertEqual(lock_of(at), asked)

    def test_nor_by_putting_a_file_again_that_is_older_than_the_default(self):
        ingest, at, asked = Holder("add"), vault(), lock("GOVERNANCE", days=9)
        first = ingest.s3.put_object(**at, **asked)["VersionId"]
        rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 2}}
        ADMIN.put_object_lock_configuration(Bucket=at["Bucket"], ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
        self.assertNotEqual(ingest.s3.put_object(**at, **asked)["VersionId"], first)
        self.assertEqual(lock_of(at)["ObjectLockMode"], "COMPLIANCE")
        self.assertRegex(events(f"s3://{at['Bucket']}/master")[-1]["command"], "^COMPLIANCE until .*, GOVERNANCE until ")

    def test_governance_can_be_lengthened_beyond_a_default_for_compliance(self):
        ada, at = Holder("write"), vault("COMPLIANCE")
        ada.s3.put_object(**at, **lock("GOVERNANCE", days=9))
        shown = lock_of(at)
        for days, status in (20, 200), (15, 403):
            self.assertEqual(status_of(ada.s3.put_object_retention, **at, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": after(days=days)}), status)
        self.assertEqual(lock_of(at), shown)

    def test_a_deleted_bucket_comes_back_with_its_object_lock(self):
        at = vault("GOVERNANCE")
        ADMIN.delete_object(**at, VersionId=ADMIN.put_object(**at, Body=b"master")["VersionId"], BypassGovernanceRetention=True)
        ADMIN.delete_bucket(Bucket=at["Bucket"])
        self.assertEqual(status_of(Holder("add").s3.create_bucket, Bucket=at["Bucket"]), 403)
        Holder("write").run("undelete", f"s3://{at['Bucket']}", "--yes")
        self.assertEqual(lock_of(at)["ObjectLockMode"], "GOVERNANCE")

    def test_a_new_scope_reaches_nothing_of_a_deleted_bucket(self):
        at = {"Bucket": (bucket := unique()), "Key": "master"}
        ADMIN.create_bucket(Bucket=bucket)
        blob = content_id(ADMIN.put_object(**at, Body=os.urandom(9)))
        ADMIN.delete_object(**at)
        ADMIN.delete_bucket(Bucket=bucket)
        heir, wanted = Holder("write", bucket), [{"key": "master", "version": events(f"s3://{bucket}/master")[0]["version"]}]
        self.assertEqual(json.loads(heir.api(f"GET /v1/buckets/{bucket}/hidden")[1])["versions"], [])
        self.assertEqual(heir.api(f"POST /v1/buckets/{bucket}/undelete", wanted)[0], 403)
        heir.s3.create_bucket(Bucket=bucket)
        self.assertEqual(heir.api(f"POST /v1/buckets/{bucket}/undelete", wanted), (200, b'["gone"]'))
        self.assertEqual(heir.api(f"GET /v1/blobs/{blob}")[0], 403)


class Record(unittest.TestCase):
    def setUp(self):
        self.bucket, content = unique(), os.urandom(9)
        ADMIN.create_bucket(Bucket=self.bucket)
        ADMIN.put_object(Bucket=self.bucket, Key="master", Body=content)
        self.id = b3sum(content)

    def feed(self, **token):
        return [(it["what"], it["by"]) for it in events(**token) if it["id"] == self.id and not it["key"]]

    def test_a_scoped_token_sees_each_drop_of_its_own_hold_and_no_other(self):
        ada, bob, eve = holders = [Holder("write", self.bucket) for _ in range(3)]
        for flags in ["--holder", ada.name], ["--all"]:
            for it in ada, bob:
                it.run("restore", self.id)
            shardtide("rm", *flags, self.id)
        drop = "drop_hold", "local"
        expected = [[("hold", ada.name), drop] * 2, [("hold", bob.name)] * 2 + [drop], []]
        self.assertEqual([self.feed(token=it.token) for it in holders], expected, eve.name)
        dropped = [it["holder"] for it in events() if (it["what"], it["id"]) == ("drop_hold", self.id)]
        self.assertCountEqual(dropped, [ada.name, ada.name, bob.name])

    def test_no_hold_is_said_to_be_dropped_that_never_was(self):
        Holder("write").api(f"DELETE /v1/blobs/{self.id}")
        for query in "holder=nobody", "all=true":
            self.assertEqual(api(CLUSTER["token"], f"DELETE /v1/blobs/{self.id}?{query}")[0], 200)
        self.assertEqual(self.feed(), [])

    def test_each_version_that_a_suspended_bucket_removes_has_an_event(self):
        def turn(status):
            ADMIN.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

        def put(key):
            return content_id(ADMIN.put_object(Bucket=self.bucket, Key=key, Body=os.urandom(9)))

        def delete(key):
            ADMIN.delete_object(Bucket=self.bucket, Key=key)

        cases = {unique(): (cover, last) for cover in (put, delete) for last in (put, delete)}
        originals = {key: put(key) for key in cases}
        for nth, status in enumerate(["Enabled", "Suspended"]):
            turn(status)
            for key, edits in cases.items():
                edits[nth](key)
        put("master")
        removed = [(it["key"], it["id"]) for it in events(f"s3://{self.bucket}") if it["what"] == "delete_version"]
        self.assertEqual(removed, list(originals.items()))

    def test_a_puts_event_tells_of_its_lock(self):
        ADMIN.put_object(**(at := vault("COMPLIANCE")))
        self.assertRegex(events(f"s3://{at['Bucket']}/master")[0]["command"] or "", "^COMPLIANCE until")

    def test_the_access_log_names_no_expired_token(self):
        self.assertEqual(api(shardtide("token", "create", unique(), "--expires", "0s")["token"], f"GET /v1/blobs/{self.id}")[0], 401)
        log, lines = Path(os.environ["GATEWAY_LOG"]), []
        for _ in range(600):
            if lines := [it for it in log.read_text().split("\n")[:-1] if it.startswith("{") and self.id in it]:
                break
            time.sleep(0.1)
        self.assertEqual([json.loads(it)["by"] for it in lines], [None])


if __name__ == "__main__":
    unittest.main()
