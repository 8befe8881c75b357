"""The acts in which uploads are under way when more than 2f shards are lost. Each gets a cluster of its own."""

import hashlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from .clients import MIB, STRIPE
from .cluster import Stuck, wait_for
from .record import bytes_of, id_of, new_blob, now
from .web import BUCKET

# A much smaller stripe doesn't fill its matrix, and may outlast the loss of over 2f shards.
PART = 5 * MIB
# Long enough for the loss to have shown, and for uploads to work again.
SILENCE_SECONDS = 20


def part_of(blob, number):
    return bytes_of(blob)[(number - 1) * PART : number * PART]


class Resumable:
    """Three parts, by the HTTP API."""

    refusal = 409

    def __init__(self, client, blob):
        self.client, self.web, self.blob, self.path = client, client.web, blob, f"/v1/uploads/{id_of(blob)}"

    def send(self, number):
        return self.web.note("part", self.web.native("PUT", f"{self.path}/parts/{number}", body=part_of(self.blob, number))).ok

    def listed(self):
        answer = self.web.note("part", self.listing())
        return answer.ok and {"listed": [part["number"] for part in answer.json()]}

    def complete(self):
        return self.client.finish(self.blob, 3)

    def listing(self):
        return self.web.native("GET", self.path)

    def begin_again(self):
        wait_for("an abort", lambda: self.web.note("part", self.web.native("DELETE", self.path)).ok, 15)


class Multipart:
    """Three parts, by S3."""

    refusal = "InvalidPart"

    def __init__(self, client, blob):
        self.web, self.blob, self.key = client.web, blob, f"unfinished-{blob}"
        self.begin()

    def begin(self):
        self.upload = {"uploadId": wait_for("an upload to begin", lambda: self.web.s3("POST", self.key, {"uploads": ""}).tags("UploadId"))[0]}

    def send(self, number):
        return self.web.note("part", self.web.s3("PUT", self.key, self.upload | {"partNumber": number}, body=part_of(self.blob, number)), s3=True).ok

    def listed(self):
        answer = self.web.note("part", self.listing(), s3=True)
        return answer.ok and {"listed": list(map(int, answer.tags("PartNumber")))}

    def complete(self):
        sums = {number: hashlib.md5(part_of(self.blob, number)).hexdigest() for number in (1, 2, 3)}
        parts = "".join(f'<Part><PartNumber>{number}</PartNumber><ETag>"{md5}"</ETag></Part>' for number, md5 in sums.items())
        return self.web.s3("POST", self.key, self.upload, body=f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode())

    def listing(self):
        return self.web.s3("GET", self.key, self.upload)

    def begin_again(self):
        wait_for("an abort", lambda: self.web.note("part", self.web.s3("DELETE", self.key, self.upload), s3=True).ok, 15)
        self.begin()


class Unfinished:
    def parts_go_with_the_dead(self):
        self.lose_uploads(self.supersede, stay_dead=True)

    def parts_go_with_wiped_disks(self):
        self.lose_uploads(self.return_empty)

    def parts_go_and_are_superseded(self):
        def show(nodes):
            self.supersede(nodes)
            self.return_empty(nodes)

        self.lose_uploads(show)

    def lose_uploads(self, show_the_loss, stay_dead=False):
        """Of each kind in parts, one loses everything and one its middle. So does a PUT its beginning, and `put` what it has sent."""
        source, slow = new_blob(self.rng, PART), new_blob(self.rng, 3 * STRIPE)
        wait_for("an object", lambda: self.me.write_name(f"source-{source}", source).ok)
        uploads = {kind(self.me, new_blob(self.rng, 3 * PART)): lost for kind in (Resumable, Multipart) for lost in ([1, 2, 3], [2])}
        for upload, lost in uploads.items():
            self.send_parts(upload, lost)
        master, child = self.stop_a_put()
        with ThreadPoolExecutor(1) as pool:
            stored, t0 = self.stored_bytes(), now()
            silent = pool.submit(self.me.web.native, "PUT", "/v1/blobs", body=bytes_of(slow), silence=(3 * STRIPE - 1, SILENCE_SECONDS))
            wait_for("the first stripe", lambda: self.stored_bytes() > stored + 2 * STRIPE, 10)
            nodes = self.victims(5)
            self.cluster.kill(*nodes)
            wait_for("the deaths to be seen", lambda: set(nodes) <= set(self.nodes("dead")))
            show_the_loss(nodes)
            wait_for("an upload", lambda: self.me.put(new_blob(self.rng, 1000)).ok)
            time.sleep(max(0, t0 + SILENCE_SECONDS - 1 - now()))
            margins = [self.status()["margin_shards"]]
        margins.append((status := self.status())["margin_shards"])
        self.record.add("lost-shards", lost=status["tolerate"] + 1, margin=margins[-1], f=status["tolerate"])
        self.me.web.note("outlasted", silent.result(), margins=margins)
        child.send_signal(signal.SIGCONT)
        self.copy_in_vain(source)
        with self.meanwhile([self.me.upload]):
            for upload, lost in uploads.items():
                (self.be_put_off if stay_dead else self.complete_in_vain)(upload, lost)
                self.send_parts(upload, lost)
                wait_for("the upload to complete", lambda: upload.complete().ok, 15)
                self.read_back(True, [upload.blob])
            out, err = child.communicate()
            if stay_dead and child.returncode == 75:
                self.record.add("put-gave-up", err=err)
                Resumable(self.me, master).begin_again()
                child = self.cluster.spawn("put", self.scratch / "master")
                out, err = child.communicate()
            self.record.add("cli-put", blob=master, id=id_of(master), code=child.returncode, out=out, err=err, got=None)
            self.read_back(True, [master])
        for blob in (source, slow, *self.crowd.archive[:3]):
            wait_for("an upload", lambda: self.me.put(blob).ok)
        self.read_back(True, self.crowd.archive + [master, *(upload.blob for upload in uploads)])

    def send_parts(self, upload, numbers):
        for number in numbers:
            wait_for("a part", lambda: upload.send(number), 15)

    def stop_a_put(self):
        """Gives a blob of which `put` has saved some parts and not all, and its process, frozen."""
        for _ in range(5):
            blob, path = new_blob(self.rng, 200 * MIB), self.scratch / "master"
            path.write_bytes(bytes_of(blob))
            upload, child = Resumable(self.me, blob), self.cluster.spawn("put", path)
            while child.poll() is None and not (upload.listed() or {}).get("listed"):
                time.sleep(0.005)
            child.send_signal(signal.SIGSTOP)
            time.sleep(1)
            if self.me.web.native("HEAD", f"/v1/blobs/{id_of(blob)}").status == 404:
                return blob, child
            child.kill()
        raise Stuck("`put` was never caught half way")

    def complete_in_vain(self, upload, lost):
        """It may be put off for a while, but has to be told what to send again."""
        kept, answers = sorted({1, 2, 3} - set(lost)), []
        self.send_parts(upload, kept)
        wait_for("a verdict", lambda: answers.append(upload.complete()) or 0 < answers[-1].status != 503, 15)
        verdict = (answers[-1].tags("Code") or [answers[-1].status])[0]
        self.record.add("lost-parts", verdict=verdict, deserved=upload.refusal, kept=kept, **wait_for("the parts", upload.listed, 15))

    def be_put_off(self, upload, lost):
        """The dead may yet return, so nothing may be certified, listed or called lost. One that has lost everything is then aborted."""
        self.send_parts(upload, sorted({1, 2, 3} - set(lost)))
        for _ in range(15):
            for ask in (upload.complete, upload.listing):
                self.me.web.note("parts-away", ask(), s3=isinstance(upload, Multipart))
            time.sleep(0.2)
        if len(lost) == 3:
            upload.begin_again()

    def copy_in_vain(self, source):
        """Onto a new name, and onto one that has a sound object. A hold has to work all the same."""
        new, taken = f"new-{source}", f"taken-{source}"
        wait_for("an object", lambda: self.me.write_name(taken, new_blob(self.rng, 2000)).ok)
        for key in (new, taken):
            answer = self.me.web.s3("PUT", key, headers={"x-amz-copy-source": f"{BUCKET}/source-{source}"})
            self.me.web.note("lost-copy", answer, s3=True)
            wait_for("the name to be read", lambda: self.me.read_name(key).status in (200, 404), 15)
        wait_for("a hold", lambda: self.me.web.native("PUT", f"/v1/blobs/{id_of(source)}/hold").ok, 15)
