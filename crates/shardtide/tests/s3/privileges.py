"""Every route and every S3 operation, with every role and scope. $OPERATIONS names the latter."""

import base64
import http.client
import json
import os
import subprocess
import tempfile
import time
import unittest
import uuid
from urllib.parse import urlsplit

from botocore import xform_name
from botocore.exceptions import ClientError
from rig import CLUSTER, MIB, b3sum, client, send, shardtide
from test_posts import post

ADMIN = client()

# The roles that may.
ADMINS = {"admin"}
OPERATORS = ADMINS | {"operator"}
WRITERS = ADMINS | {"write"}
ADDERS = WRITERS | {"add"}
READERS = ADDERS | {"read"}
UPLOADERS = ADDERS | {"upload"}
AUDITORS = ADMINS | {"audit"}
LISTERS = READERS | AUDITORS
LOCATORS = LISTERS | UPLOADERS
INSPECTORS = LOCATORS | OPERATORS
ALL = INSPECTORS | {"monitor"}

# The scopes that may. Every request is about `BUCKET/day/master`, or its folder, bucket or blob.
NONE = {None}
BUCKET = NONE | {"{}"}
KEY = BUCKET | {"{}/day/"}
SOME = KEY | {"{}/day-2/"}
ANY = SOME | {"{}-2", "{:.8}"}

EMPTY = {"key": "day/empty", "id": b3sum(b"")}

ROUTES = [
    ("GET /v1/status", ALL, ANY),
    ("GET /v1/traffic", ALL, ANY),
    ("GET /v1/whoami", ALL, ANY),
    ("GET /v1/since", ALL, ANY),
    ("GET /v1/settings", ALL, ANY),
    ("GET /v1/retention", ALL, ANY),
    ("GET /v1/epoch/plan", ALL, NONE),
    ("GET /v1/targets", ALL, NONE),
    ("GET /v1/upgrade", ALL, NONE),
    ("POST /v1/upgrade/finish", ADMINS, NONE, {"version": 0}),
    ("GET /v1/events", ALL, ANY),
    ("GET /v1/events?bucket={bucket}", ALL, BUCKET),
    ("GET /v1/events?bucket={bucket}&prefix=day/", ALL, KEY),
    ("GET /v1/reads", AUDITORS, NONE),
    ("GET /v1/reads?bucket={bucket}", AUDITORS, BUCKET),
    ("GET /v1/reads?bucket={bucket}&prefix=day/", AUDITORS, KEY),
    ("DELETE /v1/links/{link}", ADMINS, NONE),
    ("GET /v1/mirror/access", AUDITORS, NONE),
    ("POST /v1/mirror/access", ADMINS, NONE, {"contents": ""}),
    ("GET /v1/mirror/buckets/{bucket}", READERS, BUCKET),
    ("POST /v1/mirror/buckets/{bucket}", ADMINS, NONE, {"contents": "?"}),
    ("GET /v1/access-key", ALL, ANY),
    ("GET /v1/blobs", READERS, ANY),
    ("GET /v1/blobs?all=true", READERS, NONE),
    ("GET /v1/blobs?holder=local", READERS, NONE),
    ("GET /v1/blobs/{id}", READERS, KEY),
    ("HEAD /v1/blobs/{id}", READERS, KEY),
    ("GET /v1/blobs/{id}/certificate", INSPECTORS, KEY),
    ("GET /v1/blobs/{id}/references", INSPECTORS, KEY),
    ("GET /v1/blobs/{id}/health", INSPECTORS, KEY),
    ("GET /v1/blobs/{id}/fixity", INSPECTORS, KEY),
    ("PUT /v1/blobs/{id}/hold", ADDERS, KEY),
    ("DELETE /v1/blobs/{id}", WRITERS, KEY),
    ("DELETE /v1/blobs/{id}?all=true", ADMINS, NONE),
    ("DELETE /v1/blobs/{id}?holder=local", ADMINS, NONE),
    ("PUT /v1/blobs", UPLOADERS, ANY),
    ("PUT /v1/blobs/{id}", UPLOADERS, ANY),
    ("PUT /v1/uploads/{id}/parts/{number}", UPLOADERS, ANY),
    ("GET /v1/uploads/{id}", UPLOADERS, ANY),
    ("POST /v1/uploads/{id}", UPLOADERS, ANY),
    ("DELETE /v1/uploads/{id}", UPLOADERS, ANY),
    ("GET /v1/buckets", LOCATORS, ANY),
    ("GET /v1/buckets/{bucket}", LOCATORS, SOME),
    ("PUT /v1/buckets/{bucket}", UPLOADERS, SOME, {}),
    *(
        (f"GET /v1/buckets/{{bucket}}/{listing}{query}", READERS, scopes)
        for listing in ["objects", "keys"]
        for scopes, query in [(BUCKET, ""), (KEY, "?prefix=day/")]
    ),
    ("GET /v1/buckets/{bucket}/zip", READERS, BUCKET),
    ("GET /v1/buckets/{bucket}/zip?prefix=day/", READERS, KEY),
    ("GET /v1/buckets/{bucket}/versions?key=day/master", READERS, KEY),
    ("GET /v1/buckets/{bucket}/object?key=day/master", READERS, KEY),
    ("PUT /v1/buckets/{bucket}/object", UPLOADERS, KEY),
    ("POST /v1/buckets/{bucket}/object", ADDERS, KEY, {"object": EMPTY}),
    ("POST /v1/buckets/{bucket}/object/confirm", UPLOADERS, KEY, {"key": EMPTY["key"], "id": EMPTY["id"]}),
    ("PATCH /v1/buckets/{bucket}/object?key=day/empty", WRITERS, KEY, {"tags": {}}),
    ("DELETE /v1/buckets/{bucket}/object?key=day/empty", WRITERS, KEY),
    ("GET /v1/buckets/{bucket}/fixity", LISTERS, BUCKET),
    ("GET /v1/buckets/{bucket}/fixity?prefix=day/", LISTERS, KEY),
    ("GET /v1/buckets/{bucket}/hidden", WRITERS, BUCKET),
    ("GET /v1/buckets/{bucket}/hidden?prefix=day/", WRITERS, KEY),
    ("POST /v1/buckets/{bucket}/undelete", WRITERS, KEY, [{"key": "day/master", "version": "0" * 32}]),
    ("POST /v1/buckets/{bucket}/undelete", WRITERS, SOME, []),
    ("POST /v1/epoch/advance", OPERATORS, NONE, {"from": 0}),
    ("POST /v1/epoch/advance", ADMINS, NONE, {"from": 0, "trust_ledger": True}),
    ("POST /v1/nodes/retire", OPERATORS, NONE, {"names": ["node-1"], "undo": True}),
    ("POST /v1/nodes/maintenance", OPERATORS, NONE, {"names": ["node-1"], "seconds": 0}),
    ("PUT /v1/repair-rate", OPERATORS, NONE, {"bytes_per_second": None}),
    ("PUT /v1/settings/{name}", OPERATORS, NONE, {"value": "auto"}),
    ("PUT /v1/settings/least-grace", ADMINS, NONE, {"value": "1s"}),
    ("PUT /v1/settings/delete-after", ADMINS, NONE, {"value": "1h"}),
    ("POST /v1/fsck", OPERATORS, NONE),
    ("GET /v1/fsck", OPERATORS, NONE),
    ("GET /v1/fsck/{job}", OPERATORS, NONE),
    ("DELETE /v1/fsck/{job}", OPERATORS, NONE),
    ("GET /v1/fsck/{job}/findings", OPERATORS, NONE),
    ("PATCH /v1/retention", ADMINS, NONE, {}),
    ("GET /v1/usage", ALL, ANY),
    ("GET /v1/buckets/{bucket}/room?key=day/new&size=1", UPLOADERS, KEY),
    ("PUT /v1/quotas/{account}", ADMINS, NONE, {"bytes": 1}),
    ("DELETE /v1/quotas/{account}", ADMINS, NONE),
    ("GET /v1/issuer", AUDITORS, NONE),
    ("PUT /v1/issuer", ADMINS, NONE),
    ("DELETE /v1/issuer", ADMINS, NONE),
    ("GET /v1/groups", AUDITORS, NONE),
    ("PUT /v1/groups/{name}", ADMINS, NONE, {"permits": []}),
    ("DELETE /v1/groups/{name}", ADMINS, NONE),
    ("PATCH /v1/tokens/{name}", ADMINS, NONE, {}),
    ("GET /v1/tokens", AUDITORS, NONE),
    ("POST /v1/tokens", ADMINS, NONE),
    ("DELETE /v1/tokens/{name}", ADMINS, NONE),
]

OPERATIONS = [
    ("ListBuckets", LOCATORS, ANY, ""),
    ("HeadBucket", LOCATORS, SOME, "Bucket"),
    ("GetBucketLocation", LOCATORS, SOME, "Bucket"),
    ("GetBucketVersioning", LOCATORS, SOME, "Bucket"),
    ("GetObjectLockConfiguration", LOCATORS, SOME, "Bucket"),
    ("PutObjectLockConfiguration", ADMINS, NONE, "Bucket ObjectLockConfiguration"),
    ("PutBucketLifecycleConfiguration", ADMINS, NONE, "Bucket LifecycleConfiguration"),
    ("GetBucketLifecycleConfiguration", READERS, BUCKET, "Bucket"),
    ("DeleteBucketLifecycle", ADMINS, NONE, "Bucket"),
    ("PutBucketTagging", WRITERS, BUCKET, "Bucket Tagging"),
    ("GetBucketTagging", READERS, BUCKET, "Bucket"),
    ("DeleteBucketTagging", WRITERS, BUCKET, "Bucket"),
    ("PutBucketCors", WRITERS, BUCKET, "Bucket CORSConfiguration"),
    ("PutBucketAcl", WRITERS, BUCKET, "Bucket ACL"),
    *((f"DeleteBucket{it}", WRITERS, BUCKET, "Bucket") for it in ["Cors", "Policy", "Encryption"]),
    *((f"GetBucket{it}", READERS, SOME, "Bucket") for it in ["Cors", "Acl", "Policy", "PolicyStatus", "Encryption"]),
    *((f"GetBucket{it}", READERS, SOME, "Bucket") for it in ["Website", "Replication", "Logging", "RequestPayment"]),
    *((f"GetBucket{it}Configuration", READERS, SOME, "Bucket") for it in ["Notification", "Accelerate"]),
    ("CreateBucket", UPLOADERS, SOME, "Bucket"),
    ("CreateBucket", ADMINS, NONE, "Bucket ObjectLockEnabledForBucket"),
    ("DeleteBucket", WRITERS, BUCKET, "Bucket"),
    *(
        (listing, READERS, scopes, given)
        for listing in ["ListObjects", "ListObjectsV2", "ListObjectVersions", "ListMultipartUploads"]
        for scopes, given in [(BUCKET, "Bucket"), (KEY, "Bucket Prefix")]
    ),
    ("GetObject", READERS, KEY, "Bucket Key"),
    ("GetObject", READERS, KEY, "Bucket Key ResponseContentType"),  # It takes the detour.
    ("HeadObject", READERS, KEY, "Bucket Key"),
    ("GetObjectAttributes", READERS, KEY, "Bucket Key ObjectAttributes"),
    ("GetObjectAcl", READERS, KEY, "Bucket Key"),
    ("PutObjectAcl", UPLOADERS, KEY, "Bucket Key ACL"),
    ("GetObjectTagging", READERS, KEY, "Bucket Key"),
    ("PutObjectTagging", WRITERS, KEY, "Bucket Key Tagging"),
    ("DeleteObjectTagging", WRITERS, KEY, "Bucket Key"),
    ("GetObject", READERS, KEY, "Bucket Key VersionId"),
    ("GetObjectRetention", READERS, KEY, "Bucket Key"),
    ("PutObjectRetention", WRITERS, KEY, "Bucket Key Retention"),
    ("GetObjectLegalHold", READERS, KEY, "Bucket Key"),
    ("PutObjectLegalHold", WRITERS, KEY, "Bucket Key NewLegalHold"),
    ("PutObjectLegalHold", ADMINS, NONE, "Bucket Key LegalHold"),
    ("PutObject", UPLOADERS, KEY, "Bucket NewKey"),
    ("CopyObject", ADDERS, KEY, "Bucket NewKey CopySource"),
    ("CreateMultipartUpload", UPLOADERS, KEY, "Bucket NewKey"),
    # From here on the key has an object, and the upload is another token's.
    ("CreateMultipartUpload", WRITERS, KEY, "Bucket Key"),
    ("ListParts", READERS, KEY, "Bucket Key UploadId"),
    ("UploadPart", WRITERS, KEY, "Bucket Key UploadId PartNumber"),
    ("UploadPartCopy", WRITERS, KEY, "Bucket Key UploadId PartNumber CopySource"),
    ("CompleteMultipartUpload", WRITERS, KEY, "Bucket Key UploadId MultipartUpload"),
    ("AbortMultipartUpload", WRITERS, KEY, "Bucket Key NewUploadId"),
    ("CopyObject", WRITERS, KEY, "Bucket Key CopySource MetadataDirective Metadata"),
    ("PutObject", WRITERS, KEY, "Bucket Key Body"),
    ("PutObject", WRITERS, KEY, "Bucket Key IfMatch"),
    ("PutObject", WRITERS, KEY, "Bucket Key"),
    ("DeleteObjects", WRITERS, KEY, "Bucket Delete"),
    ("DeleteObject", WRITERS, KEY, "Bucket Key"),
    ("DeleteObject", WRITERS, KEY, "Bucket Key VersionId"),
    ("PutBucketVersioning", ADMINS, NONE, "Bucket VersioningConfiguration"),
]


def unique():
    return uuid.uuid4().hex


def api(token, request, body=None):
    connection = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][0]).netloc)
    data = body if body is None or isinstance(body, bytes) else json.dumps(body)
    bearer = {} if token is None else {"authorization": f"Bearer {token}"}
    headers = {"content-type": "application/json", "shardtide-object": base64.b64encode(json.dumps(EMPTY).encode())}
    connection.request(*request.split(), data, bearer | headers)
    answer = connection.getresponse()
    outcome = answer.status, answer.read()
    connection.close()
    return outcome


def status_of(operation, **parameters):
    try:
        errors = operation(**parameters).get("Errors", [])
    except ClientError as refusal:
        return refusal.response["ResponseMetadata"]["HTTPStatusCode"]
    return 403 if [error["Code"] for error in errors] == ["AccessDenied"] else 200


class Holder:
    def __init__(self, role, *scopes, flags=(), name=None):
        self.name = name or unique()
        flags = [*flags, *(f"--scope={scope}" for scope in scopes)]
        self.token = shardtide("token", "create", self.name, "--role", role, *flags)["token"]
        self.s3 = client(key=json.loads(self.api("GET /v1/access-key")[1]))

    def api(self, request, body=None):
        return api(self.token, request, body)

    def run(self, *args):
        return subprocess.check_output(["shardtide", *args], env=os.environ | {"SHARDTIDE_TOKEN": self.token}, text=True)


class Privileges(unittest.TestCase):
    def setUp(self):
        self.bucket, self.master = unique(), os.urandom(100)
        self.id, self.at = b3sum(self.master), {"Bucket": self.bucket, "Key": "day/master"}
        ADMIN.create_bucket(Bucket=self.bucket)
        ADMIN.put_object(**self.at, Body=self.master)

    def assert_intact(self):
        self.assertEqual(ADMIN.get_object(**self.at)["Body"].read(), self.master)

    def test_each_route_and_operation_has_a_row(self):
        paths = json.loads(api("", "GET /openapi.json")[1])["paths"]
        routes = {f"{method.upper()} {path}" for path, methods in paths.items() for method in methods}
        without = routes - {row[0].split("?")[0] for row in ROUTES}
        signing_in = {"GET /v1/sign-on", "POST /v1/sign-on", "POST /v1/sign-on/begin"}
        self.assertEqual(without, {"GET /healthz", "GET /readyz", "GET /readyz/reads"} | signing_in)
        self.assertEqual({row[0] for row in OPERATIONS}, set(os.environ["OPERATIONS"].split()))

    def test_the_table(self):
        for role in sorted(ALL):
            for scope in NONE if role in {*OPERATORS, "monitor"} else ANY:
                self.setUp()
                holder = Holder(role, *[scope.format(self.bucket)] if scope else [])
                for what, roles, scopes, status in [*self.try_routes(holder), *self.try_operations(holder)]:
                    with self.subTest(what, role=role, scope=scope):
                        allowed = [200, 201, 204, 400, 404, 409] if role in roles and scope in scopes else [403]
                        self.assertIn(status, allowed)
                if role not in WRITERS or scope not in KEY:
                    self.assert_intact()

    def test_a_token_with_no_role_and_no_group_reaches_nothing(self):
        holder = Holder("none")
        for what, roles, scopes, status in [*self.try_routes(holder), *self.try_operations(holder)]:
            self.assertEqual(status, 200 if (roles, scopes) == (ALL, ANY) else 403, what)

    def test_a_monitor_is_shown_no_event_and_takes_no_scope(self):
        self.assertEqual(Holder("monitor").run("events"), "")
        new = {"name": unique(), "role": "monitor", "scopes": [self.bucket]}
        self.assertEqual(api(CLUSTER["token"], "POST /v1/tokens", new)[0], 400)

    def test_no_route_is_open_to_a_wrong_token(self):
        holder = Holder("admin")
        for holder.token in [None, "", "x"]:
            self.assertEqual({status for *_, status in self.try_routes(holder)}, {401})

    def try_routes(self, holder):
        for route, roles, scopes, *body in ROUTES:
            request = route.format(bucket=self.bucket, id=self.id, number=1, job=999, link="0" * 16, account="unused", name="repair-rate")
            yield route, roles, scopes, holder.api(request, *body)[0]

    def try_operations(self, holder):
        upload, other = (ADMIN.create_multipart_upload(**self.at)["UploadId"] for _ in range(2))
        etag = ADMIN.upload_part(**self.at, UploadId=upload, PartNumber=1, Body=b"part")["ETag"]
        values = self.at | {
            "Prefix": "day/",
            "ResponseContentType": "video/mp4",
            "CopySource": self.at,
            "UploadId": upload,
            "NewUploadId": other,
            "PartNumber": 2,
            "MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]},
            "MetadataDirective": "REPLACE",
            "Metadata": {"cut": "draft"},
            "Body": bytes(len(self.master)),
            "IfMatch": "*",
            "ACL": "private",
            "ObjectAttributes": ["ETag"],
            "CORSConfiguration": {"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]},
            "VersionId": "null",
            "VersioningConfiguration": {"Status": "Enabled"},
            "ObjectLockEnabledForBucket": True,
            "ObjectLockConfiguration": {"ObjectLockEnabled": "Enabled"},
            "LifecycleConfiguration": {"Rules": [{"Status": "Enabled", "Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}}]},
            "Tagging": {"TagSet": [{"Key": "cut", "Value": "final"}]},
            "Retention": {"Mode": "GOVERNANCE", "RetainUntilDate": "2090-01-01"},
            "NewLegalHold": {"Status": "ON"},
            "LegalHold": {"Status": "OFF"},
            "Delete": {"Objects": [{"Key": "day/master"}]},
        }
        link = holder.s3.generate_presigned_url
        yield "a link to read", READERS, KEY, send("GET", link("get_object", self.at))[0]
        yield "a link to add", UPLOADERS, KEY, send("PUT", link("put_object", self.at | {"Key": "day/new"}))[0]
        form = holder.s3.generate_presigned_post
        yield "a form to add", UPLOADERS, KEY, post(form(self.bucket, "day/${filename}"), b"take").status
        yield "a form to overwrite", WRITERS, KEY, post(form(self.bucket, "day/${filename}"), b"fake").status
        for name, roles, scopes, given in OPERATIONS:
            values["NewKey"] = f"day/{unique()}"
            parameters = {word.removeprefix("New"): values[word] for word in given.split()}
            yield f"{name} {given}", roles, scopes, status_of(getattr(holder.s3, xform_name(name)), **parameters)

    def test_nothing_is_copied_from_outside_a_scope(self):
        s3, own = Holder("write", f"{self.bucket}/own/").s3, {"Bucket": self.bucket, "Key": "own/copy"}
        part = {"UploadId": s3.create_multipart_upload(**own)["UploadId"], "PartNumber": 1}
        self.assertEqual(status_of(s3.copy_object, **own, CopySource=self.at), 403)
        self.assertEqual(status_of(s3.copy_object, **own, CopySource=self.at, Expires="2040-01-01"), 403)
        self.assertEqual(status_of(s3.upload_part_copy, **own, **part, CopySource=self.at), 403)
        self.assertEqual(status_of(s3.copy_object, **own, CopySource=f"{self.bucket}/own/../day/master"), 404)
        theirs = ADMIN.create_multipart_upload(**self.at)["UploadId"]
        self.assertEqual(status_of(s3.abort_multipart_upload, **own, UploadId=theirs), 404)

    def test_no_answer_names_what_is_outside_a_scope(self):
        ada, route = Holder("write", f"{self.bucket}/own/"), f"GET /v1/buckets/{self.bucket}"
        self.assertEqual(*(json.loads(ada.api(f"GET /v1/blobs/{it}")[1])["detail"] for it in (self.id, "0" * 64)))
        api(CLUSTER["token"], f"PUT /v1/blobs/{self.id}/hold")
        for s3, key in [(ADMIN, "day/master"), (ada.s3, "own/same"), (ada.s3, "own/same")]:
            s3.put_object(Bucket=self.bucket, Key=key, Body=self.master)
        self.assertEqual(ada.api("PUT /v1/blobs", self.master)[0], 201)
        self.assertEqual([it["Name"] for it in ada.s3.list_buckets()["Buckets"]], [self.bucket])
        for answer in [
            ada.s3.list_objects_v2(Bucket=self.bucket, Prefix="own/", StartAfter="a")["Contents"],
            ada.api(f"{route}/fixity?prefix=own/&after=a"),
            ada.api(f"{route}/hidden?prefix=own/&after_key=a&after_version={'0' * 32}"),
            ada.api(f"PUT /v1/blobs/{self.id}/hold"),
            ada.api(f"DELETE /v1/blobs/{self.id}"),
            ada.run("stat", self.id),
            ada.run("events", "--json"),
        ]:
            self.assertIn("own/same", str(answer))
            self.assertNotRegex(str(answer), r'day/master|127\.0\.0\.1|"local"(?!,"what":"create_bucket")')

    def test_a_batch_and_an_undelete_stop_at_the_scope(self):
        ada = Holder("write", f"{self.bucket}/a/", f"{self.bucket}/z/")
        for key in ["a/1", "z/1"]:
            ada.s3.put_object(Bucket=self.bucket, Key=key)
        keys = [{"Key": key} for key in ["a/1", "day/master", "z/1"]]
        answer = ada.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": keys})
        self.assertEqual((answer["Deleted"], [it["Key"] for it in answer["Errors"]]), (keys[::2], ["day/master"]))
        self.assert_intact()
        self.assertIn("back 1 object", ada.run("undelete", f"s3://{self.bucket}/a/", "--yes"))

    def test_only_a_whole_buckets_scope_makes_it_or_brings_it_back(self):
        bucket = unique()
        whole, part = Holder("write", bucket), Holder("write", f"{bucket}/day/")
        self.assertEqual([status_of(it.s3.create_bucket, Bucket=bucket) for it in (part, whole, part)], [403, 200, 409])
        whole.s3.delete_bucket(Bucket=bucket)
        self.assertEqual([it.api(f"POST /v1/buckets/{bucket}/undelete", [])[0] for it in (part, whole)], [403, 200])

    def test_a_scope_shows_no_event_of_an_earlier_bucket_or_token_of_the_same_name(self):
        early, gone = Holder("read", self.bucket), Holder("write")
        for request in [f"PUT /v1/blobs/{self.id}/hold", f"DELETE /v1/blobs/{self.id}"]:
            self.assertEqual(gone.api(request)[0], 200)
        shardtide("token", "revoke", gone.name)
        ADMIN.delete_object(**self.at)
        ADMIN.delete_bucket(Bucket=self.bucket)
        heir = Holder("write", self.bucket, name=gone.name)
        self.assertEqual(heir.run("events"), "")
        heir.s3.create_bucket(Bucket=self.bucket)
        heir.s3.put_object(Bucket=self.bucket, Key="new")
        # One that is brought back is the same bucket.
        heir.s3.delete_object(Bucket=self.bucket, Key="new")
        heir.s3.delete_bucket(Bucket=self.bucket)
        heir.run("undelete", f"s3://{self.bucket}", "--yes")
        whole = early.run("events").splitlines()
        self.assertEqual(len(whole), 8, "it misses nothing of its own time")
        for holder in [heir, Holder("read", self.bucket)]:
            self.assertEqual(holder.run("events").splitlines(), whole[2:])

    def test_no_page_of_hidden_versions_ends_with_a_key_of_an_earlier_bucket(self):
        def hide(word):
            # Their keys fill more than a page.
            keys = [{"Key": f"{word}/{n:01000}"} for n in range(140)]
            for key in keys:
                ADMIN.copy_object(Bucket=bucket, **key, CopySource=self.at)
            ADMIN.delete_objects(Bucket=bucket, Delete={"Objects": keys})

        bucket = unique()
        ADMIN.create_bucket(Bucket=bucket)
        hide("earlier")
        ADMIN.delete_bucket(Bucket=bucket)
        ADMIN.create_bucket(Bucket=bucket)
        hide("own")
        ada = Holder("write", bucket)
        self.assertEqual(json.loads(ada.api(f"GET /v1/buckets/{bucket}/hidden")[1])["next"][0][:4], "own/")
        self.assertIn("back 140 objects", ada.run("undelete", f"s3://{bucket}", "--yes"))

    def test_an_adder_completes_no_upload_over_an_object_that_has_come_since(self):
        s3, at = Holder("add").s3, {"Bucket": self.bucket, "Key": "new"}
        upload = at | {"UploadId": s3.create_multipart_upload(**at)["UploadId"]}
        parts = [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"draft")["ETag"]}]
        ADMIN.copy_object(**at, CopySource=self.at)
        for condition in [{}, {"IfMatch": "*"}]:
            status = status_of(s3.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts}, **condition)
            self.assertEqual((status, ADMIN.get_object(**at)["Body"].read()), (403, self.master))

    def test_an_adder_uploads_in_every_way_and_may_repeat_itself(self):
        ada, data = Holder("add", f"{self.bucket}/own/"), os.urandom(70 * MIB)
        with tempfile.NamedTemporaryFile() as file:
            file.write(data)
            file.flush()
            ada.s3.upload_file(file.name, self.bucket, "own/large")
            file.write(b"more")
            file.flush()
            self.assertIn(b3sum(data + b"more"), ada.run("put", file.name))
        at = {"Bucket": self.bucket, "Key": "own/small"}
        ada.s3.abort_multipart_upload(**at, UploadId=ada.s3.create_multipart_upload(**at)["UploadId"])
        self.assertEqual([status_of(ada.s3.put_object, **at, Body=it) for it in "aab"], [200, 200, 403])
        self.assertEqual(len(ada.run("events", f"s3://{self.bucket}/own/small").splitlines()), 1)

    def test_an_expired_token_ends_with_its_links_and_transfers_and_keeps_its_holds(self):
        ada = Holder("write", flags=["--expires=8s"])
        self.assertEqual(ada.api(f"PUT /v1/blobs/{self.id}/hold")[0], 200)
        link = ada.s3.generate_presigned_url("get_object", self.at)
        slow = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][0]).netloc, timeout=30)
        self.addCleanup(slow.close)
        slow.request("PUT", "/v1/blobs", b"half", {"authorization": f"Bearer {ada.token}", "content-length": "8"})
        self.assertEqual(slow.getresponse().status, 401)
        time.sleep(0.1)
        self.assertEqual((ada.api("GET /v1/whoami")[0], send("GET", link)[0]), (401, 403))
        self.assertNotIn(ada.name, str(shardtide("token", "list")))
        heir = Holder("write", flags=["--take-over-holds"], name=ada.name)
        self.assertIn(self.id, heir.run("ls"))

    def test_limits_that_make_no_sense_make_no_token(self):
        for wrong in [{"scope": ["reels"]}, {"scopes": [""]}, {"role": "admin", "scopes": ["reels"]}, {"expires": "1h"}]:
            status, _ = api(CLUSTER["token"], "POST /v1/tokens", {"name": "wrong", "role": "read"} | wrong)
            self.assertIn(status, [400, 422], wrong)


if __name__ == "__main__":
    unittest.main()
