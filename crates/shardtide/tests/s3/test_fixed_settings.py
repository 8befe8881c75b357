"""Where "none" is the true answer about a bucket, it is given, and nothing else can be set."""

from botocore.exceptions import ClientError
from rig import Case


class FixedSettings(Case):
    def test_a_bucket_has_no_policy(self):
        for call, code in [
            (self.s3.get_bucket_policy, "NoSuchBucketPolicy"),
            (self.s3.get_bucket_website, "NoSuchWebsiteConfiguration"),
            (self.s3.get_bucket_replication, "ReplicationConfigurationNotFoundError"),
        ]:
            with self.assertRaises(ClientError) as none:
                call(Bucket=self.bucket)
            answer = none.exception.response
            self.assertEqual((answer["ResponseMetadata"]["HTTPStatusCode"], answer["Error"]["Code"]), (404, code))
            self.refused("NoSuchBucket", call, Bucket="missing")
        self.assertFalse(self.s3.get_bucket_policy_status(Bucket=self.bucket)["PolicyStatus"]["IsPublic"])

    def test_everything_is_encrypted_whether_or_not_that_is_asked(self):
        [rule] = self.s3.get_bucket_encryption(Bucket=self.bucket)["ServerSideEncryptionConfiguration"]["Rules"]
        self.assertEqual(rule["ApplyServerSideEncryptionByDefault"], {"SSEAlgorithm": "AES256"})
        self.refused("NoSuchBucket", self.s3.get_bucket_encryption, Bucket="missing")
        for asked in {}, {"ServerSideEncryption": "AES256"}:
            begun = self.s3.create_multipart_upload(**self.at("parts"), **asked)
            upload = self.at("parts") | {"UploadId": begun["UploadId"]}
            answers = [
                begun,
                self.s3.upload_part(**upload, PartNumber=1, Body=b"reel"),
                self.put("a", b"master", **asked),
                self.s3.copy_object(**self.at("b"), CopySource=self.at("a"), **asked),
                self.s3.head_object(**self.at("b")),
                self.s3.get_object(**self.at("a")),
            ]
            self.assertEqual([it.get("ServerSideEncryption") for it in answers], ["AES256"] * len(answers))
        self.refused("NotImplemented", self.put, "a", b"master", SSECustomerAlgorithm="AES256", SSECustomerKey="k" * 32)

    def test_the_only_acl_is_private(self):
        self.put("a", b"master")
        public = {"Grantee": {"Type": "Group", "URI": "AllUsers"}, "Permission": "FULL_CONTROL"}
        for get, put, at in [
            (self.s3.get_bucket_acl, self.s3.put_bucket_acl, {"Bucket": self.bucket}),
            (self.s3.get_object_acl, self.s3.put_object_acl, self.at("a")),
        ]:
            owner, [grant] = map(get(**at).get, ["Owner", "Grants"])
            self.assertEqual((grant["Grantee"]["ID"], grant["Permission"]), (owner["ID"], "FULL_CONTROL"))
            put(**at, ACL="private")
            put(**at, AccessControlPolicy={"Owner": owner, "Grants": [grant]})
            policies = [{"AccessControlPolicy": {"Grants": it}} for it in ([], [public], [grant, public])]
            for other in {"ACL": "public-read"}, {"GrantRead": "id=other"}, *policies:
                self.refused("NotImplemented", put, **at, **other)
        self.refused("NoSuchKey", self.s3.get_object_acl, **self.at("b"))
        self.assertEqual(self.read("a"), b"master")
