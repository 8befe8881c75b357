"""What the clients do. They only act and write down what came back; `judge` decides what it means."""

import hashlib
import random
import threading
import time
import traceback

from .record import b3sum, bytes_of, digest, id_of, new_blob, now, size_of
from .web import BUCKET, Web

MIB = 1 << 20
STRIPE = 16 * MIB
HOLDERS = ("ann", "bob")

# Racing clients move to a new name or blob this often, which keeps each history short enough to search.
TURN_SECONDS = 4


class Client:
    def __init__(self, crowd, name, cluster_file=None):
        self.crowd, self.rng = crowd, random.Random(f"{crowd.seed}/{name}")
        self.web = Web(cluster_file or crowd.cluster_file, crowd.record, self.rng)

    def fresh_blob(self):
        sizes = {self.rng.randrange(8, 3000): 30, self.rng.randrange(8, 400_000): 60, 3 * MIB: 3, 0: 2}
        return new_blob(self.rng, self.rng.choices(list(sizes), list(sizes.values()))[0])

    def saved(self, answer, blob, **facts):
        self.web.note("put", answer, blob=blob, id=id_of(blob), answer=answer.json() if answer.ok else None, **facts)
        if answer.ok and "race" not in facts:
            self.crowd.certificates.setdefault(blob, answer.json()["certificate"])
            self.crowd.archive.append(blob)
        return answer

    def put(self, blob, slow=0, silence=None, token=None, **facts):
        path = self.rng.choice(["/v1/blobs", f"/v1/blobs/{id_of(blob)}"])
        answer = self.web.native("PUT", path, token, body=bytes_of(blob), chunked=self.rng.random() < 0.3, slow=slow, silence=silence)
        return self.saved(answer, blob, slow=slow + (silence[1] if silence else 0), **facts)

    def read(self, blob, ranged=False, method="GET", slow=0, span=None, **facts):
        size, headers = size_of(blob), {"range": f"bytes={span[0]}-{span[1] - 1}"} if span else {}
        if ranged and size:
            first = self.rng.choice([self.rng.randrange(size), min(size, STRIPE) - 1, 0])
            last = first + self.rng.choice([0, 1, 70_000])
            headers["range"], span = self.rng.choice([
                (f"bytes={first}-{last}", (first, min(last + 1, size))),
                (f"bytes={first}-", (first, size)),
                (f"bytes=-{last + 1}", (max(size - last - 1, 0), size)),
            ])
        answer = self.web.native(method, f"/v1/blobs/{id_of(blob)}", headers=headers, slow=slow)
        got = [len(answer.body), digest(answer.body)]
        return self.web.note("read", answer, blob=blob, method=method, span=span, got=got, slow=slow, **facts)

    def drop(self, blob):
        return self.web.note("drop", self.web.native("DELETE", f"/v1/blobs/{id_of(blob)}"), blob=blob, holder="local", race=True)

    def standing(self, blob):
        answer = self.web.native("GET", f"/v1/blobs/{id_of(blob)}/standing")
        keepers = answer.ok and answer.json()["holds"] + [name.split("/", 1)[1] for name in answer.json()["names"]]
        self.web.note("standing", answer, keepers=keepers, blob=blob, race=True)

    def upload(self):
        blob = self.fresh_blob()
        self.put(blob)
        self.read(blob)
        if self.rng.random() < 0.3:
            self.put(self.rng.choice(self.crowd.archive or [blob]))

    def upload_twin(self):
        self.put(new_blob(random.Random(self.crowd.turn(1)), 100_000))
        time.sleep(1 - now() % 1)

    def upload_slowly(self):
        self.put(new_blob(self.rng, self.rng.choice([MIB, MIB, STRIPE + 1])), slow=self.rng.uniform(5, 20))

    def upload_badly(self):
        """Neither the whole, nor the piece that was sent, nor the ID that was claimed may become a blob."""
        blob, other = new_blob(self.rng, 80_000), new_blob(self.rng, 80_000)
        token, kind = self.crowd.tokens["reader"], self.rng.choice(["cut", "wrong-id", "wrong-parts", "role", "s3-cut"])
        body, stop_at = bytes_of(blob), self.rng.choice([40_000, 79_996])
        if kind == "cut":
            answer = self.web.native("PUT", "/v1/blobs", body=body, chunked=self.rng.random() < 0.5, stop_at=stop_at)
        elif kind == "s3-cut":
            answer = self.web.s3("PUT", "cut", body=body, stop_at=stop_at)
        elif kind == "wrong-id":
            answer = self.web.native("PUT", f"/v1/blobs/{id_of(other)}", body=body)
        elif kind == "role":
            answer = self.web.native("PUT", "/v1/blobs", token, body=body)
        elif (answer := self.web.native("PUT", f"/v1/uploads/{id_of(other)}/parts/1", body=body)).ok:
            answer = self.finish(other, 1)
        self.web.note("bad-put", answer, kind=kind)
        for ghost in (id_of(blob), id_of(other), b3sum(body[:stop_at])):
            self.web.note("ghost", self.web.native("GET", f"/v1/blobs/{ghost}"), kind=kind)
        self.web.note("ghost", self.web.s3("GET", "cut"), s3=True)
        time.sleep(0.5)

    def finish(self, blob, parts):
        headers = {"content-type": "application/json"}
        return self.web.native("POST", f"/v1/uploads/{id_of(blob)}", headers=headers, body=b'{"parts":%d}' % parts)

    def upload_in_parts(self):
        """Out of order, through any gateway, and one part first with other bytes."""
        blob, step = new_blob(self.rng, 150_000), self.rng.choice([51_200, 65_536, 50_001])
        path, body = f"/v1/uploads/{id_of(blob)}", bytes_of(blob)
        parts = [(1 + at // step, body[at : at + step]) for at in range(0, len(body), step)]
        for number, piece in [(2, bytes(step)), *self.rng.sample(parts, len(parts))]:
            if not self.web.note("part", self.web.native("PUT", f"{path}/parts/{number}", body=piece)).ok:
                return
        listing = self.web.native("GET", path)
        sent = [{"number": number, "size": len(piece)} for number, piece in parts]
        self.web.note("parts", listing, sent=sent, listed=listing.json() if listing.ok else None)
        self.saved(self.finish(blob, len(parts)), blob)
        self.read(blob)
        time.sleep(0.5)

    def upload_late(self, delay):
        blob = new_blob(self.rng, 50_000)
        if self.web.native("PUT", f"/v1/uploads/{id_of(blob)}/parts/1", body=bytes_of(blob)).ok:
            time.sleep(delay)
            if (answer := self.finish(blob, 1)).status in (404, 409):
                self.crowd.record.add("expired", delay=delay)
            else:
                self.saved(answer, blob)

    def revive(self):
        """The second upload meets the first copy at any stage of its deletion, and then has to last."""
        blob, facts = new_blob(self.rng, 60_000), {"race": True, "holder": "local"}
        if self.put(blob, **facts).ok:
            self.read(blob, race=True)
            if self.drop(blob).ok:
                time.sleep(self.rng.uniform(0, 3))
                if self.put(blob).ok:
                    self.read(blob)

    def browse(self):
        blob = self.rng.choice(self.rng.choice([self.crowd.archive, self.crowd.archive[-5:]]))
        if self.rng.random() < 0.1:
            answer = self.web.native("GET", f"/v1/blobs/{id_of(blob)}/certificate")
            self.web.note("certificate", answer, blob=blob, id=id_of(blob), answer=answer.json() if answer.ok else None)
        else:
            self.read(blob, self.rng.random() < 0.6, self.rng.choice(["GET"] * 9 + ["HEAD"]))

    def download_slowly(self):
        self.read(self.rng.choice([b for b in self.crowd.archive if size_of(b) >= STRIPE]), slow=self.rng.uniform(4, 15))

    def race_over_a_name(self):
        key, roll = self.crowd.turn(TURN_SECONDS) + " é+", self.rng.random()
        blob = new_blob(self.rng, self.rng.randrange(8, 40_000))
        if roll < 0.35:
            seen = self.crowd.etags.get(key)
            condition = self.rng.choice([{}, {"if-none-match": "*"}, {"if-match": seen} if seen else {}])
            self.write_name(key, blob, condition)
        elif roll < 0.42:
            self.multipart(key, blob if roll < 0.415 else new_blob(self.rng, 5 * MIB + 2000))
        elif roll < 0.52:
            self.delete_name(key)
        elif roll < 0.67:
            answer = self.web.s3("GET", query={"list-type": 2, "prefix": key})
            self.web.note("name-list", answer, key=key, etags=answer.tags("ETag"), s3=True)
        else:
            self.read_name(key)

    def write_name(self, key, blob, condition=None):
        answer = self.web.s3("PUT", key, headers=condition, body=bytes_of(blob))
        self.wrote(answer, key, blob, f'"{hashlib.md5(bytes_of(blob)).hexdigest()}"', condition or {})
        return answer

    def delete_name(self, key):
        self.web.note("name-delete", self.web.s3("DELETE", key), key=key, s3=True)

    def read_name(self, key):
        answer = self.web.s3("GET", key)
        return self.web.note("name-read", answer, key=key, got=[len(answer.body), digest(answer.body)], s3=True)

    def wrote(self, answer, key, blob, etag, condition):
        self.web.note("name-write", answer, key=key, blob=blob, id=id_of(blob), etag=etag, condition=condition, s3=True)
        if answer.ok:
            self.crowd.etags[key] = etag

    def multipart(self, key, blob):
        begun = self.web.note("part", self.web.s3("POST", key, {"uploads": ""}), s3=True)
        if not begun.ok:
            return
        upload, body, step = {"uploadId": begun.tags("UploadId")[0]}, bytes_of(blob), 5 * MIB + self.rng.choice([0, 1])
        listing, sums = "", []
        for number, at in enumerate(range(0, len(body), step), 1):
            piece = body[at : at + step]
            if not self.web.note("part", self.web.s3("PUT", key, upload | {"partNumber": number}, body=piece), s3=True).ok:
                return
            sums.append(hashlib.md5(piece).digest())
            listing += f'<Part><PartNumber>{number}</PartNumber><ETag>"{sums[-1].hex()}"</ETag></Part>'
        answer = self.web.s3("POST", key, upload, body=f"<CompleteMultipartUpload>{listing}</CompleteMultipartUpload>".encode())
        self.wrote(answer, key, blob, f'"{hashlib.md5(b"".join(sums)).hexdigest()}-{len(sums)}"', {})

    def race_over_a_blob(self):
        """Holds and names come and go on one blob, so that deletion races uploads, copies and restores."""
        race = self.crowd.turn(2 * TURN_SECONDS)
        blob, holder = new_blob(random.Random(race), 30_000), self.rng.choice(HOLDERS[:1] * 4 + HOLDERS)
        path, token, roll = f"/v1/blobs/{id_of(blob)}", self.crowd.tokens[holder], self.rng.random()
        name, copy = f"kept/{race}", f"kept/{race}/copy"
        facts = {"blob": blob, "race": True}
        self.crowd.raced.add(blob)
        if roll < 0.12:
            self.put(blob, token=token, holder=holder, race=True)
        elif roll < 0.17:
            self.web.note("restore", self.web.native("PUT", f"{path}/hold", token), holder=holder, **facts)
        elif roll < 0.22:
            self.web.note("keep", self.web.s3("PUT", name, body=bytes_of(blob)), holder=name, s3=True, **facts)
        elif roll < 0.27:
            answer = self.web.s3("PUT", copy, headers={"x-amz-copy-source": f"{BUCKET}/{name}"})
            self.web.note("copy", answer, source=name, holder=copy, s3=True, **facts)
        elif roll < 0.5:
            self.web.note("drop", self.web.native("DELETE", path, token), holder=holder, **facts)
        elif roll < 0.75:
            for key in (name, copy):
                self.web.note("drop", self.web.s3("DELETE", key), holder=key, s3=True, **facts)
        elif roll < 0.83:
            self.standing(blob)
        else:
            self.read(blob, race=True)


class Crowd:
    """All the clients, which can be told to rest."""

    HABITS = [Client.upload, Client.upload_slowly, Client.upload_badly, Client.upload_in_parts, Client.download_slowly]
    HABITS += [Client.upload_twin, Client.revive, Client.browse] * 2 + [Client.race_over_a_name, Client.race_over_a_blob] * 4

    def __init__(self, seed, cluster_file, record, tokens):
        self.seed, self.cluster_file, self.record, self.tokens = seed, cluster_file, record, tokens
        self.archive, self.certificates, self.etags, self.raced = [], {}, {}, set()
        self.threads, self.resting = [], threading.Event()

    def turn(self, seconds):
        return f"{self.seed}-{seconds}-{int(now() / seconds)}"

    def work(self):
        self.resting.clear()
        for habit in self.HABITS:
            self.threads.append(threading.Thread(target=self.repeat, args=(habit, Client(self, len(self.threads))), daemon=True))
            self.threads[-1].start()

    def rest(self):
        self.resting.set()
        for thread in self.threads:
            thread.join()

    def repeat(self, habit, client):
        while not self.resting.wait(client.rng.uniform(0, 0.6 if habit is Client.upload else 0.25)):
            try:
                habit(client)
            except Exception:
                self.record.add("broke-off", why=traceback.format_exc())
                return
