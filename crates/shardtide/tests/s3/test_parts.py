"""Reading an object by its parts, and asking what they are."""

import os

from rig import MIB, Case, crc32

ALL = ["ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"]


class Parts(Case):
    def upload(self, *sizes):
        """Their numbers have gaps, which the object's don't."""
        upload, parts, listed = self.at("a"), [os.urandom(size) for size in sizes], []
        upload["UploadId"] = self.s3.create_multipart_upload(**upload, ChecksumAlgorithm="CRC32")["UploadId"]
        for nth, data in enumerate(parts, 1):
            saved = self.s3.upload_part(**upload, PartNumber=3 * nth, Body=data)
            listed.append({"PartNumber": 3 * nth, "ETag": saved["ETag"]})
        return parts, self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed})

    def test_each_part_comes_as_it_was_sent_from_a_copy_too(self):
        parts, _ = self.upload(5 * MIB + 1, 5 * MIB, 7)
        self.s3.copy_object(**self.at("copy"), CopySource=self.at("a"), MetadataDirective="REPLACE")
        for key in "a", "copy":
            start = 0
            for number, data in enumerate(parts, 1):
                asked = self.at(key) | {"PartNumber": number, "ChecksumMode": "ENABLED"}
                place = f"bytes {start}-{start + len(data) - 1}/{10 * MIB + 8}"
                for got in self.other.head_object(**asked), self.other.get_object(**asked):
                    self.assertEqual(got["ResponseMetadata"]["HTTPStatusCode"], 206)
                    self.assertEqual((got["PartsCount"], got["ContentRange"]), (3, place))
                    self.assertEqual((got["ContentLength"], got["ChecksumCRC32"]), (len(data), crc32(data)))
                self.assertEqual(got["Body"].read(), data)
                start += len(data)
        self.refused("InvalidPartNumber", self.read, "a", PartNumber=4)
        self.refused("InvalidArgument", self.read, "a", PartNumber=0)
        self.refused("InvalidRequest", self.read, "a", PartNumber=1, Range="bytes=0-1")
        self.refused("PreconditionFailed", self.read, "a", PartNumber=2, IfMatch='"other"')

    def test_an_object_that_was_put_whole_is_its_own_first_part(self):
        self.upload(7)
        self.put("a", b"master")
        got = self.other.get_object(**self.at("a"), PartNumber=1)
        self.assertEqual((got["Body"].read(), got["ContentRange"], got.get("PartsCount")), (b"master", "bytes 0-5/6", None))
        got = self.other.get_object_attributes(**self.at("a"), ObjectAttributes=["ObjectParts", "ObjectSize"])
        self.assertEqual(set(got), {"ResponseMetadata", "LastModified", "ObjectSize"})

    def test_attributes(self):
        parts, made = self.upload(5 * MIB, 7)
        for number, data in enumerate(parts, 1):
            page = {"MaxParts": 1, "PartNumberMarker": number - 1}
            got = self.other.get_object_attributes(**self.at("a"), ObjectAttributes=ALL, **page)
            self.assertEqual((f'"{got["ETag"]}"', got["ObjectSize"]), (made["ETag"], 5 * MIB + 7))
            self.assertEqual(got["Checksum"], {"ChecksumCRC32": made["ChecksumCRC32"][:-2], "ChecksumType": "COMPOSITE"})
            page = got["ObjectParts"]
            self.assertEqual(page["Parts"], [{"PartNumber": number, "Size": len(data), "ChecksumCRC32": crc32(data)}])
            self.assertEqual((page["TotalPartsCount"], page["IsTruncated"]), (2, number == 1))
        self.refused("NoSuchKey", self.s3.get_object_attributes, **self.at("b"), ObjectAttributes=ALL)
        self.refused("InvalidArgument", self.s3.get_object_attributes, **self.at("a"), ObjectAttributes=["Colour"])
