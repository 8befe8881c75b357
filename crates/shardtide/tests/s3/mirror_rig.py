"""Two sites for the mirror's tests: the cluster in $CLUSTER, and its copy in $SECOND_CLUSTER."""

import json
import os
import pathlib
import subprocess
import time
import unittest
import uuid

from botocore.exceptions import ClientError
from rig import client

SECOND = json.loads(pathlib.Path(os.environ["SECOND_CLUSTER"], "cluster.json").read_text())
ORIGINAL, COPY = client(), client(SECOND["s3"]["endpoints"][0], SECOND["s3"])


class Sites(unittest.TestCase):
    def setUp(self):
        self.bucket = uuid.uuid4().hex
        for site in ORIGINAL, COPY:
            site.create_bucket(Bucket=self.bucket)

    def at(self, key):
        return {"Bucket": self.bucket, "Key": key}

    def set_versioning(self, *sites, status="Enabled"):
        for site in sites:
            site.put_bucket_versioning(Bucket=self.bucket, VersioningConfiguration={"Status": status})

    def lock(self, site):
        rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 7}}
        setting = {"ObjectLockEnabled": "Enabled", "Rule": rule}
        site.put_object_lock_configuration(Bucket=self.bucket, ObjectLockConfiguration=setting)

    def put(self, key, body):
        return ORIGINAL.put_object(**self.at(key), Body=body).get("VersionId")

    def rename(self, old, new):
        ORIGINAL.copy_object(**self.at(new), CopySource=self.at(old))
        ORIGINAL.delete_object(**self.at(old))

    def value(self, site, key):
        try:
            return site.get_object(**self.at(key))["Body"].read()
        except ClientError as refusal:
            self.assertEqual(refusal.response["Error"]["Code"], "NoSuchKey")
            return None

    def values(self, site):
        listed = site.list_objects_v2(Bucket=self.bucket).get("Contents", [])
        return {it["Key"]: self.value(site, it["Key"]) for it in listed}

    def start(self, *flags, to=SECOND["gateways"][0], prefix="", url=None):
        command = ["shardtide", "mirror", url or f"s3://{self.bucket}/{prefix}", "--to", to, *flags]
        env = os.environ | {"SHARDTIDE_TO_TOKEN": SECOND["token"], "XDG_STATE_HOME": os.getcwd()}
        out = subprocess.DEVNULL if "--follow" in flags else subprocess.PIPE
        child = subprocess.Popen(command, env=env, stdout=out, text=True)
        self.addCleanup(self.kill, child)
        return child

    def kill(self, child):
        with child:
            child.kill()

    def finish(self, child, code=0):
        said = child.communicate()[0]
        self.assertEqual(child.returncode, code, said)
        return said

    def mirror(self, *flags, code=0, **how):
        return self.finish(self.start(*flags, **how), code)

    def eventually(self, get, wanted):
        end = time.monotonic() + 120
        while (found := get()) != wanted and time.monotonic() < end:
            time.sleep(0.2)
        self.assertEqual(found, wanted)
