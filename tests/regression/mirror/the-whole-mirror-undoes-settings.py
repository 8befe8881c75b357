#!/usr/bin/env python3
"""After work at the second site, `mirror s3://` is run the other way. It disables the first site's lifecycle rule, and undoes its newer CORS rule and tags.
CONTROL=1 mirrors back only `s3://reels`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, token, value, verdict

first, a = site()
second, b = site()
forth, back = token(second, "mirror", "--role", "admin"), token(first, "mirror-back", "--role", "admin")


def allow(origin):
    a.put_bucket_cors(Bucket="reels", CORSConfiguration={"CORSRules": [{"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT"]}]})
    a.put_bucket_tagging(Bucket="reels", Tagging={"TagSet": [{"Key": "vendor", "Value": origin}]})


def settings():
    return {
        "the lifecycle rule": a.get_bucket_lifecycle_configuration(Bucket="reels")["Rules"][0]["Status"],
        "the CORS rule": a.get_bucket_cors(Bucket="reels")["CORSRules"][0]["AllowedOrigins"],
        "the tag": a.get_bucket_tagging(Bucket="reels")["TagSet"][0]["Value"],
    }


rule = {"ID": "previews", "Status": "Enabled", "Filter": {"Prefix": "previews/"}, "Expiration": {"Days": 30}}
a.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
allow("https://old.example.com")
must(first, *mirror_to(second, url="s3://", token=forth))
allow("https://new.example.com")
before = settings()

b.put_object(Bucket="reels", Key="cut.mov", Body=b"made at the second site")
code = run(second, *mirror_to(first, url="s3://reels" if CONTROL else "s3://", token=back))
value(first, "cut.mov") == b"made at the second site" or give_up("the editor's work was not mirrored back")
after = settings()
say("the first site now has", after)
verdict([f"{it} was {before[it]}, and is {after[it]}; the mirror exited with {code}" for it in before if before[it] != after[it]])
