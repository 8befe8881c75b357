"""A mirror undoes nothing at the copy that the original has never seen."""

import json
import pathlib
import shutil
import subprocess
import time
import unittest
import uuid

from mirror_rig import COPY, ORIGINAL, SECOND, Sites
from relay import Held, relay
from rig import CLUSTER, client


def at_copy(*words, token=SECOND["token"]):
    return subprocess.check_output(["shardtide", *words, "--token", token, "--endpoint", SECOND["gateways"][0]], text=True).strip()


def new_token():
    return at_copy("token", "create", uuid.uuid4().hex)


def forgetting(site, is_forgotten=lambda _: True):
    """A way to a site whose events have expired."""

    def gate(_, path, __, forward):
        code, headers, body = forward()
        if path.startswith("/v1/events") and code == 200:
            page = json.loads(body)
            body = json.dumps(page | {"events": [it for it in page["events"] if not is_forgotten(it)]}).encode()
        return code, [it for it in headers if it[0] != "content-length"], body

    return relay(site, gate)


BACK = "--endpoint", SECOND["gateways"][0], "--token", SECOND["token"], "--to-token", CLUSTER["token"]
EDITORS_TOKEN = new_token()
EDITOR = client(SECOND["s3"]["endpoints"][0], json.loads(at_copy("token", "s3", "--json", token=EDITORS_TOKEN)))


class Conflicts(Sites):
    def save(self, key, body, **more):
        EDITOR.put_object(**self.at(key), Body=body, **more)

    def tag(self, site, **tags):
        site.put_object_tagging(**self.at("cut"), Tagging={"TagSet": [{"Key": name, "Value": it} for name, it in tags.items()]})

    def tags(self, site):
        return {it["Key"]: it["Value"] for it in site.get_object_tagging(**self.at("cut"))["TagSet"]}


class Values(Conflicts):
    def assert_master_stays(self):
        for key in "cut", "recut", "other":
            self.put(key, f"draft of {key}".encode())
        self.mirror()
        for key in "cut", "recut":
            self.save(key, b"master")
        for key in "recut", "other":
            self.put(key, f"later {key}".encode())
        for flags in [], ["--delete"]:
            self.mirror(*flags, code=1)
            self.assertEqual(self.values(COPY), {"cut": b"master", "recut": b"master", "other": b"later other"})
        self.mirror("--overwrite")
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))
        self.put("cut", b"last")
        self.mirror()
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))

    def test_an_editors_master_is_not_overwritten(self):
        self.assert_master_stays()

    def test_nor_covered(self):
        self.set_versioning(ORIGINAL, COPY)
        self.assert_master_stays()

    def test_nor_replaced_where_it_is_a_noncurrent_null_version(self):
        self.save("cut", b"master")
        self.set_versioning(COPY)
        EDITOR.delete_object(**self.at("cut"))
        self.set_versioning(COPY, status="Suspended")
        self.put("cut", b"draft")
        self.mirror(code=1)
        self.assertEqual(COPY.get_object(**self.at("cut"), VersionId="null")["Body"].read(), b"master")

    def test_nor_if_it_has_the_mirrors_token(self):
        self.put("cut", b"draft")
        self.mirror()
        COPY.put_object(**self.at("cut"), Body=b"master")
        self.mirror(code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_nor_if_it_is_saved_while_the_mirror_sends(self):
        self.put("cut", b"draft")
        held = Held(SECOND, "PUT", "/object")
        run = self.start(to=held.url)
        held.wait()
        self.save("cut", b"master")
        held.deliver()
        self.finish(run, code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_nor_by_a_follower(self):
        self.put("cut", b"draft")
        self.start("--follow")
        self.eventually(lambda: self.values(COPY), {"cut": b"draft"})
        self.save("cut", b"master")
        for body in b"first", b"second":
            self.put("other", body)
            self.eventually(lambda: self.value(COPY, "other"), body)
        self.assertEqual(self.value(COPY, "cut"), b"master")

    def test_ten_thousand_conflicts_stop_no_follower(self):
        """One is real. The others are copies of its entry in the checkpoint, and go on failing."""

        def checkpoints():
            return [it for it in pathlib.Path("shardtide/mirror").glob("*.json") if f'"{self.bucket}"' in it.read_text()]

        def gate(_, path, __, forward):
            refusal = 403, [("content-type", "application/problem+json")], b'{"detail": "no", "request_id": "0"}'
            return refusal if "key=frame" in path else forward()

        self.put(self.bucket, b"draft")
        self.save(self.bucket, b"master")
        first = self.start("--follow")
        self.eventually(lambda: len(checkpoints()), 1)
        self.kill(first)
        saved = json.loads((path := checkpoints()[0]).read_text())
        saved["failed"] |= {f"frame{nth}": saved["failed"][self.bucket] for nth in range(10_000)}
        path.write_text(json.dumps(saved))
        self.put("new", b"goes on")
        self.start("--follow", to=relay(SECOND, gate))
        self.eventually(lambda: self.value(COPY, "new"), b"goes on")

    def test_a_return_to_earlier_bytes_stays(self):
        self.set_versioning(ORIGINAL, COPY)
        for body in b"master", b"draft":
            self.put("cut", body)
        self.mirror()
        self.save("cut", b"master")
        self.mirror(code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_new_metadata_stays(self):
        self.put("cut", b"master")
        self.mirror()
        self.save("cut", b"master", Metadata={"approved": "yes"})
        self.mirror(code=1)
        self.assertEqual(COPY.head_object(**self.at("cut"))["Metadata"], {"approved": "yes"})

    def test_what_is_brought_back_at_the_copy_is_not_deleted_again(self):
        values = {"saved": b"saved", "undeleted": b"undeleted"}
        for key, body in values.items():
            self.put(key, body)
        self.mirror()
        for key in values:
            ORIGINAL.delete_object(**self.at(key))
        self.mirror("--delete")
        self.save("saved", b"saved")
        at_copy("undelete", f"s3://{self.bucket}/undeleted", "--yes")
        self.mirror("--delete", code=1)
        self.assertEqual(self.values(COPY), values)

    def test_the_second_sites_work_is_mirrored_back_but_over_none_of_the_firsts(self):
        for key in "cut", "both":
            self.put(key, b"draft")
        self.mirror()
        for key in "cut", "both":
            self.save(key, b"master")
        self.put("both", b"another")
        self.mirror(*BACK, to=CLUSTER["gateways"][0], code=1)
        self.assertEqual(self.values(ORIGINAL), {"cut": b"master", "both": b"another"})

    def test_a_new_token_on_a_new_machine_goes_on_though_the_copys_events_have_expired(self):
        for key in "cut", "gone", "edited":
            self.put(key, f"draft of {key}".encode())
        self.mirror()
        shutil.rmtree("shardtide/mirror", ignore_errors=True)
        self.save("edited", b"master")
        self.put("cut", b"master")
        ORIGINAL.delete_object(**self.at("gone"))
        self.mirror("--delete", "--to-token", new_token(), to=forgetting(SECOND), code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master", "edited": b"master"})

    def test_a_value_that_the_original_has_lost_all_trace_of_stays(self):
        """As when a restore has brought an old value back."""
        self.put("cut", b"master")
        self.mirror()
        self.put("cut", b"old")
        self.mirror("--endpoint", forgetting(CLUSTER), code=1)
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_a_value_that_an_earlier_token_copied_late_is_replaced(self):
        self.put("cut", b"draft")
        held = Held(SECOND, "PUT", "/object")
        run = self.start("--to-token", new_token(), to=held.url)
        held.wait()
        self.kill(run)
        self.put("cut", b"master")
        time.sleep(0.1)
        held.deliver()
        self.eventually(lambda: self.values(COPY), {"cut": b"draft"})
        self.mirror()
        self.assertEqual(self.values(COPY), {"cut": b"master"})


class Deletions(Conflicts):
    def setUp(self):
        super().setUp()
        self.put("cut", b"draft")
        self.mirror()

    def assert_stays(self, values, *flags):
        self.put("other", b"goes on")
        self.mirror(*flags, code=1)
        self.assertEqual(self.values(COPY), values | {"other": b"goes on"})
        self.mirror("--overwrite", *flags)
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))
        self.assertIn("Changes: 0.", self.mirror(*flags))

    def test_an_editors_stays(self):
        EDITOR.delete_object(**self.at("cut"))
        self.assert_stays({})

    def test_also_with_the_mirrors_token(self):
        COPY.delete_object(**self.at("cut"))
        self.assert_stays({})

    def test_also_after_an_overwrite(self):
        self.save("cut", b"master")
        EDITOR.delete_object(**self.at("cut"))
        self.assert_stays({})

    def test_also_as_a_marker(self):
        self.set_versioning(ORIGINAL, COPY)
        EDITOR.delete_object(**self.at("cut"))
        self.assert_stays({}, "--delete")

    def test_so_does_the_removal_of_a_marker(self):
        self.set_versioning(ORIGINAL, COPY)
        ORIGINAL.delete_object(**self.at("cut"))
        self.mirror("--delete")
        marker = COPY.list_object_versions(Bucket=self.bucket)["DeleteMarkers"][0]["VersionId"]
        EDITOR.delete_object(**self.at("cut"), VersionId=marker)
        self.assert_stays({"cut": b"draft"}, "--delete")

    def test_and_of_a_version(self):
        self.set_versioning(ORIGINAL, COPY)
        self.put("cut", b"master")
        self.mirror()
        EDITOR.delete_object(**self.at("cut"), VersionId=COPY.head_object(**self.at("cut"))["VersionId"])
        self.assert_stays({"cut": b"draft"})

    def test_also_if_the_original_saves_without_having_seen_it(self):
        EDITOR.delete_object(**self.at("cut"))
        self.put("cut", b"master")
        self.assert_stays({})

    def test_what_the_original_saves_after_deleting_it_too_is_copied(self):
        for body in b"draft", b"master":
            for site in EDITOR, ORIGINAL:
                site.delete_object(**self.at("cut"))
            self.put("cut", body)
            self.mirror()
            self.assertEqual(self.values(COPY), {"cut": body})

    def test_it_can_be_mirrored_back(self):
        EDITOR.delete_object(**self.at("cut"))
        self.mirror("--delete", *BACK, to=CLUSTER["gateways"][0])
        self.assertIn("Changes: 0.", self.mirror())
        self.assertEqual(self.values(ORIGINAL), {})


class Tags(Conflicts):
    def setUp(self):
        super().setUp()
        self.put("cut", b"master")
        self.tag(ORIGINAL, state="ingested")
        self.mirror()

    def test_an_editors_stay(self):
        self.tag(EDITOR, state="approved")
        self.mirror(code=1)
        self.tag(ORIGINAL, state="graded")
        self.mirror(code=1)
        self.assertEqual(self.tags(COPY), {"state": "approved"})
        self.mirror("--overwrite")
        self.assertEqual(self.tags(COPY), {"state": "graded"})

    def test_so_does_the_removal_of_one(self):
        EDITOR.delete_object_tagging(**self.at("cut"))
        self.mirror(code=1)
        self.assertEqual(self.tags(COPY), {})
        self.mirror("--overwrite")
        self.tag(ORIGINAL, state="ingested", reel="A")
        self.mirror()
        self.assertEqual(self.tags(COPY), self.tags(ORIGINAL))

    def test_also_once_the_events_have_expired(self):
        self.tag(EDITOR, state="approved")
        self.mirror("--endpoint", forgetting(CLUSTER), to=forgetting(SECOND), code=1)
        self.assertEqual(self.tags(COPY), {"state": "approved"})

    def test_the_originals_are_passed_on_by_one_token_after_another(self):
        for state in "graded", "mixed", "delivered":
            self.tag(ORIGINAL, state=state)
            self.mirror("--to-token", new_token())
            self.assertEqual(self.tags(COPY), {"state": state})


def unrecorded(site):
    """A way to a site on which a mirror's edits get no provenance, as with release 0.3.0."""
    return relay(site, lambda _, __, ___, forward: forward(), without="shardtide-mirror")


class Provenance(Conflicts):
    def back(self, *flags, code=0):
        return self.mirror(*flags, *BACK, to=CLUSTER["gateways"][0], code=code)

    def test_the_way_back_brings_no_deleted_file_back(self):
        self.set_versioning(ORIGINAL, COPY)
        self.put("cut", b"unlicensed")
        ORIGINAL.delete_object(**self.at("cut"))
        self.mirror()
        self.save("other", b"master")
        self.back(code=1)
        self.assertEqual(self.values(ORIGINAL), {"other": b"master"})

    def test_nor_a_version_that_the_first_site_has_pruned(self):
        self.set_versioning(ORIGINAL, COPY)
        old = self.put("cut", b"old")
        self.put("cut", b"draft")
        self.mirror()
        ORIGINAL.delete_object(**self.at("cut"), VersionId=old)
        self.save("cut", b"master")
        self.assertIn("Changes: 1.", self.back())
        self.assertIn("Changes: 0.", self.back())

    def test_nor_a_withdrawn_cut_that_an_interrupted_run_has_left(self):
        self.set_versioning(ORIGINAL, COPY)
        self.put("cut", b"master")
        self.mirror()
        self.put("cut", b"withdrawn")
        self.mirror()
        self.put("cut", b"master")
        self.back(code=1)
        self.assertEqual(self.values(ORIGINAL), {"cut": b"master"})

    def test_pruning_removes_no_editors_version_with_the_same_bytes(self):
        self.set_versioning(ORIGINAL, COPY)
        good = self.put("cut", b"good")
        self.put("cut", b"bad")
        self.mirror()
        self.save("cut", b"good", Metadata={"approved": "yes"})
        ORIGINAL.delete_object(**self.at("cut"), VersionId=good)
        self.mirror("--delete", code=1)
        self.assertEqual(self.values(COPY), {"cut": b"good"})

    def test_an_old_removal_of_a_marker_takes_no_editors_marker(self):
        self.set_versioning(ORIGINAL, COPY)
        self.put("cut", b"master")
        ORIGINAL.delete_object(**self.at("cut"), VersionId=ORIGINAL.delete_object(**self.at("cut"))["VersionId"])
        self.mirror("--delete")
        COPY.delete_object(**self.at("cut"))
        self.mirror("--delete", code=1)
        self.assertEqual(self.values(COPY), {})

    def test_an_undelete_stays_if_only_the_copy_has_versioning_and_can_be_mirrored_back(self):
        self.set_versioning(COPY)
        self.put("cut", b"master")
        self.mirror()
        ORIGINAL.delete_object(**self.at("cut"))
        self.mirror("--delete")
        COPY.delete_object(**self.at("cut"), VersionId=COPY.list_object_versions(Bucket=self.bucket)["DeleteMarkers"][0]["VersionId"])
        self.mirror("--delete", code=1)
        self.back()
        self.assertEqual(self.values(ORIGINAL), {"cut": b"master"})
        self.put("cut", b"recut")
        self.mirror("--delete")
        self.assertEqual(self.values(COPY), {"cut": b"recut"})

    def test_tags_that_came_with_a_put_stay(self):
        self.put("cut", b"master")
        self.tag(ORIGINAL, state="draft")
        self.mirror()
        self.save("cut", b"master", Tagging="state=approved")
        self.mirror(code=1)
        self.assertEqual(self.tags(COPY), {"state": "approved"})

    def test_tags_go_back_and_forth(self):
        self.put("cut", b"master")
        self.mirror()
        for state in "graded", "mixed":
            self.tag(EDITOR, state="approved")
            self.back()
            self.assertEqual(self.tags(ORIGINAL), {"state": "approved"})
            self.tag(ORIGINAL, state=state)
            self.mirror()
            self.assertEqual(self.tags(COPY), {"state": state})

    def test_a_run_says_if_there_is_work_to_mirror_back(self):
        self.save("cut", b"master")
        self.assertIn("keys of its own", self.mirror("--delete"))
        self.back()
        self.assertNotIn("keys of its own", self.mirror("--delete"))

    def test_a_copy_that_another_tool_has_made_is_adopted(self):
        self.put("cut", b"draft")
        self.save("cut", b"draft")
        self.mirror()
        self.put("cut", b"master")
        self.mirror()
        self.assertEqual(self.values(COPY), {"cut": b"master"})

    def test_a_copy_with_no_provenance_goes_on_and_is_not_made_again(self):
        for key in "cut", "gone", "edited":
            self.put(key, f"draft of {key}".encode())
        self.mirror(to=unrecorded(SECOND))
        self.assertIn("Changes: 0.", self.mirror("--delete"))
        self.tag(ORIGINAL, state="graded")
        self.save("edited", b"draft of edited", Metadata={"approved": "yes"})
        self.put("edited", b"recut")
        ORIGINAL.delete_object(**self.at("gone"))
        self.mirror("--delete", code=1)
        self.assertEqual(self.values(COPY), {"cut": b"draft of cut", "edited": b"draft of edited"})
        self.assertEqual(self.tags(COPY), {"state": "graded"})


class Everything(Conflicts):
    """The clusters have no other buckets."""

    def tearDown(self):
        self.all("--overwrite")

    def start_all(self, *flags, to=SECOND["gateways"][0]):
        return self.start(*flags, to=to, url="s3://")

    def all(self, *flags, code=0, **how):
        return self.finish(self.start_all(*flags, **how), code)

    def test_a_file_that_moves_to_a_bucket_that_has_had_its_turn_is_copied(self):
        self.put("master", b"moves")
        self.all()
        self.put("rushes", b"slow")
        held = Held(SECOND, "PUT", f"/{self.bucket}/object")
        run = self.start_all("--delete", to=held.url)
        held.wait()
        ORIGINAL.create_bucket(Bucket="archive")
        ORIGINAL.copy_object(Bucket="archive", Key="master", CopySource=self.at("master"))
        ORIGINAL.delete_object(**self.at("master"))
        held.deliver()
        self.finish(run)
        self.assertEqual(COPY.get_object(Bucket="archive", Key="master")["Body"].read(), b"moves")
        self.assertEqual(self.values(COPY), {"rushes": b"slow"})

    def test_two_buckets_swap_files(self):
        here, there = self.at("cut"), {"Bucket": "other", "Key": "cut"}
        ORIGINAL.create_bucket(Bucket="other")
        for bodies in (b"one", b"two"), (b"two", b"one"):
            for at, body in zip((here, there), bodies, strict=True):
                ORIGINAL.put_object(**at, Body=body)
            self.all("--delete")
            self.assertEqual(self.values(COPY), {"cut": bodies[0]})
            self.assertEqual(COPY.get_object(**there)["Body"].read(), bodies[1])

    def test_settings_are_undone_in_neither_direction(self):
        def label(site, value=None):
            if value:
                site.put_bucket_tagging(Bucket=self.bucket, Tagging={"TagSet": [{"Key": "vendor", "Value": value}]})
            return site.get_bucket_tagging(Bucket=self.bucket)["TagSet"][0]["Value"]

        rule = {"Status": "Enabled", "Filter": {"Prefix": "previews/"}, "Expiration": {"Days": 30}}
        ORIGINAL.put_bucket_lifecycle_configuration(Bucket=self.bucket, LifecycleConfiguration={"Rules": [rule]})
        label(ORIGINAL, "old")
        self.all()
        label(ORIGINAL, "new")
        self.all(*BACK, to=CLUSTER["gateways"][0])
        self.assertEqual(label(ORIGINAL), "new")
        self.assertEqual(ORIGINAL.get_bucket_lifecycle_configuration(Bucket=self.bucket)["Rules"][0]["Status"], "Enabled")
        self.all()
        label(COPY, "own")
        self.all(code=1)
        self.all(*BACK, to=CLUSTER["gateways"][0])
        self.assertEqual([label(ORIGINAL), label(COPY)], ["own", "own"])

    def test_a_longer_default_retention_is_passed_on(self):
        self.set_versioning(ORIGINAL)
        for days in 1, 9:
            setting = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": days}}}
            ORIGINAL.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration=setting)
            self.all()
            self.assertEqual(COPY.get_object_lock_configuration(Bucket=self.bucket)["ObjectLockConfiguration"], setting)


unittest.main()
