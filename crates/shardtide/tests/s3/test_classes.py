"""There is one storage class, which stands for all that can be read at once."""

from rig import Case


class Classes(Case):
    def test_every_write_takes_a_class_that_needs_no_restore(self):
        for name in "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "REDUCED_REDUNDANCY":
            self.put("a", name.encode(), StorageClass=name)
            self.s3.copy_object(**self.at(name), CopySource=self.at("a"), StorageClass=name)
            begun = self.s3.create_multipart_upload(**self.at("b"), StorageClass=name)
            self.s3.abort_multipart_upload(**self.at("b"), UploadId=begun["UploadId"])
            self.assertEqual(self.read(name), name.encode())
        listed = self.s3.list_objects_v2(Bucket=self.bucket)["Contents"]
        self.assertEqual({it["StorageClass"] for it in listed}, {"STANDARD"})
