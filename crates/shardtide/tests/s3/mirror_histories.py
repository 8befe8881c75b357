"""Random histories: at both sites (`BothSites`), and at the original while mirrors are killed and their calls are held up.

The seed chooses the edits and the faults, though not how they interleave. $MIRROR_SEED gives another.
After every call that changes the copy, it must have only values that the original's key has had, and
must still name all the bytes that it had and that the original has named throughout. Whenever a run
exits with 0 the two must be equal, and must stay so when the calls that were held up arrive.
"""

import hashlib
import os
import random
import re
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from mirror_rig import COPY, ORIGINAL, SECOND, Sites
from relay import relay
from rig import CLUSTER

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


class Story:
    """One key's history at two sites, and what follows from it for any mirror. A value is `None` for a deleted key."""

    def __init__(self, key, seed):
        self.key, self.dice, self.told = key, random.Random(f"{seed} {key}"), []
        self.shown, self.kept = [None, None], [set(), set()]
        # Each site's values: all that it has ever had, and what it has shown since the two last agreed.
        self.ever, self.lately = [set(), set()], [{None}, {None}]
        # Whether its editor has worked since the two agreed, and since a whole run has carried everything from it.
        self.is_unshared, self.is_unsent = [False, False], [False, False]

    def note(self, at, shown, kept):
        self.shown[at], self.kept[at] = shown, kept
        self.ever[at] |= kept
        self.lately[at].add(shown)

    def edited(self, at, what, shown, kept):
        self.told.append(f"{'AB'[at]} {what}: {shown}")
        self.is_unshared[at] = self.is_unsent[at] = True
        self.note(at, shown, kept)

    def mirrored(self, to, run, is_reported, shown, kept):
        """Gives what the run has done wrong."""
        source, before, wrong = 1 - to, self.shown[to], []
        self.told.append(f"to {'AB'[to]} {run}{' reported' * is_reported}: {shown}")
        if shown != before:
            wrong += ["undid an edit that the source never saw"] * (self.is_unshared[to] and before not in self.lately[source])
            wrong += ["carried its own work back"] * (not self.is_unsent[source])
            self.is_unshared[to] = False
        wrong += ["removed what the source never had"] * bool(self.kept[to] - kept - self.ever[source])
        self.note(to, shown, kept)
        agree = shown == self.shown[source]
        if run == "--delete":
            wrong += ["found a conflict with nobody"] * (not self.is_unsent[to] and (is_reported or not agree))
            self.is_unsent[source] &= is_reported or not agree
        if agree and not is_reported:
            self.is_unshared, self.lately = [False, False], [{shown}, {shown}]
        return wrong


class BothSites(Sites):
    """Each key is a history of its own. $MIRROR_HISTORIES says how many, and $MIRROR_SEED which."""

    CLIENTS, CLUSTERS = (ORIGINAL, COPY), (CLUSTER, SECOND)

    def look(self, at, key):
        """What the key shows, and all its versions, without their tags."""
        site = self.CLIENTS[at]
        versions = site.list_object_versions(Bucket=self.bucket, Prefix=key).get("Versions", [])
        shown = None
        if versions and versions[0]["IsLatest"]:
            tags = site.get_object_tagging(**self.at(key))["TagSet"]
            shown = versions[0]["ETag"][1:9], site.head_object(**self.at(key))["Metadata"].get("note"), *(it["Value"] for it in tags)
        return shown, {it["ETag"] for it in versions}

    def edit(self, story):
        dice, key = story.dice, story.key
        at = dice.choice([0, 0, 1]) if int(key[1:]) % 2 else dice.choice([0, 1])
        for _ in range(dice.choice([0, 0, 1, 1, 2, 3])):
            site = self.CLIENTS[at]
            listed = site.list_object_versions(Bucket=self.bucket, Prefix=key)
            versions = listed.get("Versions", []) + listed.get("DeleteMarkers", [])
            kinds = ["put", "put", "put again"] + ["remove", "remove latest"] * bool(versions)
            kind = dice.choice(kinds + (["delete", "delete", "tag", "tag", "relabel"] if story.shown[at] else ["undelete"]))
            label = dice.choice("123")
            if kind in ("put", "put again"):
                site.put_object(**self.at(key), Body=f"{key} {dice.random() if kind == 'put' else label}")
            elif kind == "delete":
                site.delete_object(**self.at(key))
            elif kind == "undelete":
                subprocess.run(["shardtide", "undelete", f"s3://{self.bucket}/{key}", "--yes", *self.flags(at)], capture_output=True, check=False)
            elif kind == "tag":
                site.put_object_tagging(**self.at(key), Tagging={"TagSet": [{"Key": "take", "Value": label}]})
            elif kind == "relabel":
                new = dice.choice([{"Metadata": {"note": label}}, {"TaggingDirective": "REPLACE", "Tagging": f"take={label}"}])
                site.copy_object(**self.at(key), CopySource=self.at(key), MetadataDirective="REPLACE", **new)
            else:
                version = dice.choice([it for it in versions if it["IsLatest"] or kind == "remove"])
                site.delete_object(**self.at(key), VersionId=version["VersionId"])
            story.edited(at, kind, *self.look(at, key))

    def flags(self, at):
        return "--endpoint", self.CLUSTERS[at]["gateways"][0], "--token", self.CLUSTERS[at]["token"]

    def run_to(self, to, run, stories):
        """Gives the keys that it has reported. One that is cut off is so for each key after a few of its edits."""
        left = {it.key: it.dice.randrange(3) for it in stories}

        def gate(method, path, body, forward):
            if method != "GET" and (key := re.search(r"k\d{4}", path + body.decode())):
                left[key[0]] -= 1
                if left[key[0]] < 0:
                    return 403, [("content-type", "application/problem+json")], b'{"detail": "cut off", "request_id": "0"}'
            return forward()

        url = relay(self.CLUSTERS[to], gate) if "cut" in run else self.CLUSTERS[to]["gateways"][0]
        command = ["shardtide", "mirror", f"s3://{self.bucket}", *self.flags(1 - to), "--to", url, "--to-token", self.CLUSTERS[to]["token"]]
        env = os.environ | {"XDG_STATE_HOME": os.getcwd()}
        ran = subprocess.run(command + ["--delete"] * ("--delete" in run), env=env, capture_output=True, text=True, check=False)
        reported = dict(re.findall(r"^error: s3://\w+/(k\d+): (.*)", ran.stderr, re.MULTILINE))
        self.assertEqual(ran.returncode != 0, bool(reported), ran.stderr)
        for story, found in zip(stories, self.pool.map(lambda it: self.look(to, it.key), stories), strict=True):
            for what in story.mirrored(to, run, story.key in reported, *found):
                self.wrong.setdefault(story.key, "\n  ".join([f"{what} ({reported.get(story.key)})", *story.told]))
        return set(reported)

    def play(self, *versioned):
        seed, self.wrong = f"{os.environ.get('MIRROR_SEED', '1')} {len(versioned)}", {}
        stories = [Story(f"k{nth:04}", seed) for nth in range(int(os.environ.get("MIRROR_HISTORIES", "40")))]
        self.set_versioning(*versioned)
        with ThreadPoolExecutor(8) as self.pool:
            runs = [(to, run) for to in (0, 1) for run in ("plain", "--delete", "cut --delete")]
            # The way back gives the first site versioning, so the first runs go forwards.
            for to, run in [(1, "--delete"), (1, "plain"), *random.Random(seed).sample(runs, len(runs))]:
                list(self.pool.map(self.edit, stories))
                self.run_to(to, run, stories)
            reported = self.run_to(1, "--delete", stories) | self.run_to(0, "--delete", stories)
        for it in stories:
            if it.shown[0] != it.shown[1] and it.key not in reported:
                self.wrong.setdefault(it.key, "\n  ".join(["left a difference unreported", *it.told]))
        print(f"{len(self.wrong)} of {len(stories)} histories went wrong, and {len(reported)} end in a conflict")
        self.assertFalse(bool(self.wrong), "\n".join(sorted(self.wrong.values(), key=len)[:8]))

    def test_plain(self):
        self.play()

    def test_plain_to_versioned(self):
        self.play(COPY)

    def test_versioned(self):
        self.play(ORIGINAL, COPY)


unittest.main()
