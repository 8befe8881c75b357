"""What enters and leaves the bucket `reels`: deliveries with hash lists, ZIPs and notifications."""

import hashlib
import http.server
import json
import subprocess
import tempfile
import threading
from pathlib import Path
from urllib.parse import urlencode

from token_rig import attempt, say


def serve(port, handle):
    """`handle(method, path, body)` gives a status and a value for JSON."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            status, value = handle(self.command, self.path, self.rfile.read(int(self.headers.get("content-length") or 0)))
            self.wfile.write(b"HTTP/1.0 %d x\r\nContent-Type: application/json\r\n\r\n" % status + json.dumps(value).encode())

        def log_message(self, *_):
            pass

        do_GET = do_POST = answer

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()


def notifications(cluster):
    """Runs `events --post` once, and gives the records that are new since the last run."""
    if not hasattr(cluster, "received"):
        cluster.received = []
        serve(9500, lambda _, __, body: (200, cluster.received.extend(json.loads(body)["Records"])))
    cluster.received.clear()
    cluster.must("events", "--post", "http://127.0.0.1:9500/hook")
    return list(cluster.received)


def write(path, content):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content if isinstance(content, bytes) else content.encode())
    return str(path)


def md5(content):
    return hashlib.md5(content).hexdigest()


def keys(cluster, bucket="reels"):
    found = attempt(cluster.boto().list_objects_v2, Bucket=bucket)
    return [] if isinstance(found, str) else [it["Key"] for it in found.get("Contents", [])]


def first_version(files, encoding="UTF-8"):
    """The text of a list of version 1, for names and their bytes."""
    entries = "".join(f"  <hash><file>{name}</file><size>{len(it)}</size><lastmodificationdate>2027-01-04T09:00:00Z</lastmodificationdate>"
                      f"<md5>{md5(it)}</md5></hash>\n" for name, it in files.items())
    return f'<?xml version="1.0" encoding="{encoding}"?>\n<hashlist version="1.1">\n{entries}</hashlist>\n'


def c4(path):
    number, digits = int.from_bytes(hashlib.sha512(Path(path).read_bytes()).digest(), "big"), ""
    for _ in range(88):
        number, digit = divmod(number, 58)
        digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[digit] + digits
    return "c4" + digits


def generation(root, files):
    """Adds a list to the ASC's history of a folder, and to its chain, and gives its path."""
    root, date = Path(root), "2027-01-04T09:00:00+00:00"
    earlier = sorted((root / "ascmhl").glob("*.mhl"))
    path = root / f"ascmhl/{len(earlier) + 1:04}_{root.name}_2027-01-04_090000Z.mhl"
    hashes = "".join(f'<hash><path size="{len(it)}">{name}</path><md5 action="original" hashdate="{date}">{md5(it)}</md5></hash>\n'
                     for name, it in files.items())
    write(path, f"""<?xml version="1.0" encoding="UTF-8"?>
<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">
<creatorinfo><creationdate>{date}</creationdate><hostname>cart</hostname><tool version="1">script</tool></creatorinfo>
<processinfo><process>in-place</process><ignore><pattern>ascmhl</pattern></ignore></processinfo>
<hashes>{hashes}</hashes>
</hashlist>
""")
    links = "".join(f'<hashlist sequencenr="{nth}"><path>{it.name}</path><c4>{c4(it)}</c4></hashlist>' for nth, it in enumerate([*earlier, path], 1))
    write(root / "ascmhl/ascmhl_chain.xml",
          f'<?xml version="1.0" encoding="UTF-8"?>\n<ascmhldirectory xmlns="urn:ASC:MHL:DIRECTORY:v2.0">{links}</ascmhldirectory>\n')
    return str(path)


def lay_out(root, files):
    for name, content in files.items():
        write(Path(root, name), content)
    return str(root)


def deliver(cluster, hash_list, folder, prefix="day/"):
    done = cluster.run("put", "-r", folder, "--mhl", hash_list, "--to", "s3://reels/" + prefix)
    say(f"put --mhl exits with {done.returncode}:", done.stderr.replace(cluster.work, "").strip())
    return done


def stored(cluster):
    """The bytes of every object in `reels`."""
    s3 = cluster.boto()
    return [s3.get_object(Bucket="reels", Key=key)["Body"].read() for key in keys(cluster)]


def unpack(cluster, prefix):
    """Downloads a folder's ZIP. Gives the answer, and the bytes of all that `unzip` makes of it."""
    answer = cluster.api("GET", "/v1/buckets/reels/zip?" + urlencode({"prefix": prefix}))
    if answer.status != 200:
        say(answer.status, answer.body.decode())
        return answer, []
    folder = tempfile.mkdtemp(dir=cluster.work)
    done = subprocess.run(["unzip", "-qn", cluster.file("folder.zip", answer.body)], cwd=folder, capture_output=True, text=True, check=False)
    say(f"200, and unzip exits with {done.returncode}:", " ".join(done.stderr.split())[:300])
    return answer, [it.read_bytes() for it in Path(folder).rglob("*") if it.is_file()]
