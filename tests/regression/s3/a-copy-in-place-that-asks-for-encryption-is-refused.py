#!/usr/bin/env python3
"""`aws s3 cp KEY KEY --sse AES256`, which is how S3's users encrypt what they have, gets 400 for a small file. CONTROL=1 copies to another key."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, attempt, verdict

cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="notes.txt", Body=b"notes", Metadata={"reel": "7"})
key = "copy.txt" if CONTROL else "notes.txt"
answer = attempt(s3.copy_object, Bucket="reels", Key=key, CopySource="reels/notes.txt", ServerSideEncryption="AES256")
if isinstance(answer, str):
    verdict([answer])
verdict(["its metadata is gone"] * (s3.head_object(Bucket="reels", Key=key)["Metadata"] != {"reel": "7"}))
