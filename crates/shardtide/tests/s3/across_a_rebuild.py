"""A rebuild of the ledger forgets its notes. Work that began before it must still undo no later edit."""

import json
import os
import subprocess
import tempfile
import threading
from pathlib import Path

from every_pair import OLD, Key, answered, api, make_bucket, must
from late_tries import read
from relay import relay
from rig import CLUSTER

bucket = make_bucket()
skipped, retried = Key(bucket), Key(bucket)
# A large put begins, and then another finds the key's bytes saved.
began = {"shardtide-began": str(json.loads(must(api("GET", "/v1/since")).text)["began"])}
must(skipped.api_confirm(""))

one_at_a_time, is_rebuilt = threading.Lock(), threading.Event()


def lose_the_first_answer(method, path, _, forward):
    with one_at_a_time:
        answer = forward()
        if method == "PUT" and path.endswith("/object") and answer[0] == 200 and not is_rebuilt.is_set():
            must(retried.put("master"))
            subprocess.check_call(["shardtide", "local", "down", "--dir", folder := os.environ["CLUSTER"]])
            for file in Path(folder, "ledger").glob("ledger.db*"):
                file.unlink()
            subprocess.check_call(["shardtide", "ledger", "rebuild", "--dir", folder])
            is_rebuilt.set()
            raise ConnectionResetError
        return answer


with tempfile.NamedTemporaryFile(buffering=0) as file:
    file.write(b"draft")
    flags = ["--to", f"s3:/{retried.path}", "--retry-for", "5m", "--endpoint", relay(CLUSTER, lose_the_first_answer)]
    put = subprocess.run(["shardtide", "put", file.name, *flags], check=False, capture_output=True, text=True)
assert is_rebuilt.is_set(), put.stderr

completion = skipped.api_complete("")
found = [(put.returncode, read(retried.path)), (answered(lambda: completion(None, began)).status, skipped.api_confirm("")().status)]
assert found == [(1, "master"), (400, 200)], (found, put.stderr)
assert "an earlier try may have taken effect" in put.stderr and read(skipped.path) == OLD.decode()
