"""A rebuild of the ledger forgets its notes. Work that began before it must still undo no later edit."""

import json
import os
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from every_pair import OLD, Key, answered, api, make_bucket, must, numbered
from late_tries import read
from relay import relay
from rig import CLUSTER

bucket = make_bucket()
skipped, small, dated, large = (Key(bucket) for _ in range(4))
# A large put begins, and then another finds the key's bytes saved.
began = {"shardtide-began": str(json.loads(must(api("GET", "/v1/since")).text)["began"])}
must(skipped.api_confirm(""))
# An SDK's delete takes effect, and its answer is lost.
retried = Key(bucket)
must(lambda: retried.delete("")(None, numbered("a call", 1)))
must(retried.put("master"))


def rebuild():
    subprocess.check_call(["shardtide", "local", "down", "--dir", folder := os.environ["CLUSTER"]])
    for file in Path(folder, "ledger").glob("ledger.db*"):
        file.unlink()
    subprocess.check_call(["shardtide", "ledger", "rebuild", "--dir", folder])


def put_across_the_rebuild(key, draft, later_edit):
    """Its first answer is lost. Gives its exit code, whether it says why, and what the key has."""
    one_at_a_time, is_rebuilt = threading.Lock(), threading.Event()

    def lose_the_first_answer(method, path, _, forward):
        with one_at_a_time:
            answer = forward()
            if method != "GET" and path.endswith("/object") and answer[0] == 200 and not is_rebuilt.is_set():
                must(later_edit)
                all_are_saved.wait()
                is_rebuilt.set()
                raise ConnectionResetError
            return answer

    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(draft)
        flags = ["--to", f"s3:/{key.path}", "--retry-for", "5m", "--endpoint", relay(CLUSTER, lose_the_first_answer)]
        put = subprocess.run(["shardtide", "put", file.name, *flags], check=False, capture_output=True, text=True)
    all_are_saved.abort()
    assert is_rebuilt.is_set(), put.stderr
    return put.returncode, "an earlier try may have taken effect" in put.stderr or put.stderr, read(key.path)


cases = [(small, b"draft", small.put("master")), (dated, OLD, dated.put("master")), (large, b"draft" * 5_000_000, large.delete(""))]
all_are_saved = threading.Barrier(len(cases), rebuild)
with ThreadPoolExecutor() as pool:
    found = list(pool.map(lambda case: put_across_the_rebuild(*case), cases))
assert found == [(1, True, "master"), (1, True, "master"), (1, True, 404)], str(found)[:2000]

completion = skipped.api_complete("")
found = answered(lambda: completion(None, began)).status, answered(skipped.api_confirm("")).status
assert found == (400, 200), found
assert read(skipped.path) == OLD.decode()

assert (retried.delete("")(None, numbered("a call", 2)).status, read(retried.path)) == (503, "master")
