"""Where "none" is the true answer about a bucket, it is given, and nothing else can be set."""

from botocore.exceptions import ClientError
from rig import Case


class FixedSettings(Case):
    def test_a_bucket_has_no_policy_and_no_encryption(self):
        for call, code in [
            (self.s3.get_bucket_policy, "NoSuchBucketPolicy"),
            (self.s3.get_bucket_encryption, "ServerSideEncryptionConfigurationNotFoundError"),
            (self.s3.get_bucket_website, "NoSuchWebsiteConfiguration"),
            (self.s3.get_bucket_replication, "ReplicationConfigurationNotFoundError"),
        ]:
            with self.assertRaises(ClientError) as none:
                call(Bucket=self.bucket)
            answer = none.exception.response
            self.assertEqual((answer["ResponseMetadata"]["HTTPStatusCode"], answer["Error"]["Code"]), (404, code))
            self.refused("NoSuchBucket", call, Bucket="missing")
        self.assertFalse(self.s3.get_bucket_policy_status(Bucket=self.bucket)["PolicyStatus"]["IsPublic"])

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
