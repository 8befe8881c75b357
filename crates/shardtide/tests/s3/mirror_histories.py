"""Random histories at the original, while mirrors are killed and their calls are held up.

The seed chooses the edits and the faults, though not how they interleave. $MIRROR_SEED gives another.
After every call that changes the copy, it must have only values that the original's key has had, and
must still name all the bytes that it had and that the original has named throughout. Whenever a run
exits with 0 the two must be equal, and must stay so when the calls that were held up arrive.
"""

import hashlib
import os
import random
import subprocess
import threading
import time
import unittest

from mirror_rig import COPY, ORIGINAL, SECOND, Sites
from relay import relay

KEYS = "abcde"


class Histories(Sites):
    def versions(self, site):
        """Of each key, the oldest first."""
        return site.list_object_versions(Bucket=self.bucket).get("Versions", [])[::-1]

    def etags(self, site):
        return {it["ETag"] for it in self.versions(site)}

    def edit(self, dice):
        key, other = dice.sample(KEYS, 2)
        listed = ORIGINAL.list_object_versions(Bucket=self.bucket, Prefix=key)
        versions = listed.get("Versions", []) + listed.get("DeleteMarkers", [])
        values = self.values(ORIGINAL)
        kinds = ["put", "put", "put again", "delete", "undelete"] + ["remove"] * bool(versions) * 2
        kinds += ["rename", "tag"] * (key in values) + ["swap"] * ({key, other} <= set(values))
        print(kind := dice.choice(kinds), key, other)
        if kind in ("put", "put again"):
            self.bodies += [dice.randbytes(8)] * (kind == "put")
            self.put(key, self.bodies[-1] if kind == "put" else dice.choice(self.bodies))
        elif kind == "delete":
            ORIGINAL.delete_object(**self.at(key))
        elif kind == "undelete":
            command = ["shardtide", "undelete", f"s3://{self.bucket}/{key}", "--yes"]
            subprocess.run(command, capture_output=True, check=False)
        elif kind == "remove":
            version = {"VersionId": dice.choice(versions)["VersionId"]}
            ORIGINAL.delete_object(**self.at(key), **version, **self.bypass)
        elif kind == "tag":
            tags = {"TagSet": [{"Key": "take", "Value": dice.choice("12")}]}
            ORIGINAL.put_object_tagging(**self.at(key), Tagging=tags)
        elif kind == "rename":
            self.rename(key, other)
        else:
            self.ever.add(("spare", f'"{hashlib.md5(values[key]).hexdigest()}"'))
            for names in (key, "spare"), (other, key), ("spare", other):
                self.rename(*names)
        self.ever |= {(it["Key"], it["ETag"]) for it in self.versions(ORIGINAL)}
        self.given_up |= {etag for _, etag in self.ever} - self.etags(ORIGINAL)

    def check_copy(self):
        found = {(it["Key"], it["ETag"]) for it in self.versions(COPY)}
        self.wrong += [f"made up: {it}" for it in found - self.ever if "mirror" not in it[0]]
        had, self.copied = self.copied, {etag for _, etag in found}
        self.wrong += [f"lost: {it}" for it in had - self.copied - self.given_up]

    def gate(self, method, path, _, forward):
        if method == "GET" or "/object" not in path:
            return forward()
        fault = self.faults.choice(["held up", "answer lost", "slow"] + ["none"] * 7)
        if self.is_stormy and fault == "held up":
            self.held.append(forward)
            return 502, [], b""
        time.sleep(0.3 * (self.is_stormy and fault == "slow"))
        with self.turn:
            answer = forward()
            self.check_copy()
        return (502, [], b"") if self.is_stormy and fault == "answer lost" else answer

    def deliver_held(self):
        while self.held:
            with self.turn:
                self.held.pop()()
                self.check_copy()

    def assert_in_step(self):
        def described(site, it):
            tags = site.get_object_tagging(**self.at(it["Key"]), VersionId=it["VersionId"])
            return it["Key"], it["ETag"], tags["TagSet"]

        self.assertEqual(self.wrong, [])
        self.assertEqual(self.values(COPY), self.values(ORIGINAL))
        ours, theirs = ([described(s, it) for it in self.versions(s)] for s in (ORIGINAL, COPY))
        rest = iter(theirs)
        self.assertTrue(all(it in rest for it in ours), (ours, theirs))

    def play(self, original, copy):
        seed = f"{os.environ.get('MIRROR_SEED', '1')} {original} {copy}"
        dice, self.faults, self.turn = random.Random(seed), random.Random(seed), threading.Lock()
        self.ever, self.given_up, self.copied = set(), set(), set()
        self.bodies, self.held, self.wrong = [b"slate"], [], []
        self.bypass = {"BypassGovernanceRetention": True} if original == "locked" else {}
        for site, kind in (ORIGINAL, original), (COPY, copy):
            if kind != "plain":
                self.set_versioning(site)
            if kind == "locked":
                self.lock(site)
        to = relay(SECOND, self.gate)
        for _ in range(5):
            if original == "suspended":
                self.set_versioning(ORIGINAL, status=dice.choice(["Enabled", "Suspended"]))
            self.is_stormy = True
            mirrors = [self.start("--follow", "--delete", to=to)]
            for _ in range(20):
                with self.turn:
                    self.edit(dice)
                time.sleep(dice.choice([0, 0, 0.1, 0.4]))
                if dice.random() < 0.4:
                    mirrors.append(self.start("--delete", *dice.choice([[], ["--follow"]]), to=to))
                if len(mirrors) > 2:
                    self.kill(mirrors.pop(0))
                if dice.random() < 0.2:
                    self.deliver_held()
            for it in mirrors:
                self.kill(it)
            self.is_stormy = False
            self.mirror("--delete", to=to)
            self.assert_in_step()
            self.deliver_held()
            self.assert_in_step()
            self.assertIn("Changes: 0.", self.mirror("--delete", to=to))

    def test_plain(self):
        self.play("plain", "plain")

    def test_plain_to_versioned(self):
        self.play("plain", "versioned")

    def test_versioned(self):
        self.play("versioned", "versioned")

    def test_suspended(self):
        self.play("suspended", "versioned")

    def test_plain_to_locked(self):
        self.play("plain", "locked")

    def test_locked(self):
        self.play("locked", "locked")


unittest.main()
