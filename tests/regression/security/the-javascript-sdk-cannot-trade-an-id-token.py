#!/usr/bin/env python3
"""AWS's SDK for JavaScript posts to the manual's address for STS with a slash after it, and gets 404. This sends the same request.
CONTROL=1 leaves the slash out, as boto3 does."""

import os
import re
import sys
from pathlib import Path
from urllib.parse import urlencode

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from fake_issuer import issuer_of_a_show
from token_rig import CONTROL, Cluster, fetch, say, verdict


def sts_address(cluster):
    """The origin and the path that the manual gives for STS, so that a fix may move it."""
    page = Path(os.environ.get("SHARDTIDE_SOURCE", "."), "docs/sign-on.md")
    found = re.search(r"AWS_ENDPOINT_URL_STS=https://GATEWAY:(\d+)([/\w]*)", page.read_text()) if page.exists() else (0, "7400", "/sts")
    if not found:
        return cluster.s3[0], ""
    return (cluster.gateways[0] if found[1] == "7400" else cluster.s3[0]), found[2]


cluster = Cluster()
issuer, (origin, path) = issuer_of_a_show(cluster), sts_address(cluster)
url = origin + ((path or "/") if CONTROL else path.rstrip("/") + "/")
form = urlencode({"Action": "AssumeRoleWithWebIdentity", "Version": "2011-06-15", "RoleArn": "arn:aws:iam::0:role/editor",
                  "RoleSessionName": "render", "WebIdentityToken": issuer.id_token("editor", "show-a")})
answer = fetch(url, "POST", form, {"content-type": "application/x-www-form-urlencoded"})
say(url, answer.status, answer.body[:100])
verdict(["the SDK gets no keys"] * (not answer.tag("AccessKeyId")))
