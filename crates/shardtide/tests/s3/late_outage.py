"""The ledger, whose file is given, fails a part's copy after it has told what the source's name is."""

import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import client

s3 = client()
s3.create_bucket(Bucket="reels")
source, target = ({"Bucket": "reels", "Key": key} for key in "ab")
etag = s3.put_object(**source, Body=b"source")["ETag"]
target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]

ledger = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)
ledger.execute("ALTER TABLE blobs RENAME TO away")
s3.get_object_tagging(**source)
with ThreadPoolExecutor(1) as pool:
    copy = pool.submit(s3.upload_part_copy, **target, PartNumber=1, CopySource=source)
    time.sleep(1)
    assert not copy.done(), copy.result()
    ledger.execute("ALTER TABLE away RENAME TO blobs")
    assert copy.result()["CopyPartResult"]["ETag"] == etag
