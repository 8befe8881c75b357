"""The acts in which masters are lost beyond f and uploaded again. Each spoils the whole archive, so they get a cluster of their own."""

import json

from .clients import MIB, STRIPE, Client
from .cluster import Stuck, wait_for
from .record import bytes_of, id_of, new_blob


class Losses:
    def lost_with_the_dead(self):
        with_them = self.lose_masters()
        self.supersede(with_them)
        self.upload_them_again()

    def lost_with_wiped_disks(self):
        """No switch shows the loss, only the nodes' return."""
        self.return_empty(self.lose_masters())
        self.upload_them_again()

    def lost_and_superseded(self):
        """No node is dead any more when the masters arrive."""
        with_them = self.lose_masters()
        self.supersede(with_them)
        self.return_empty(with_them)
        wait_for("their return to be seen", lambda: not set(with_them) & set(self.nodes("dead")))
        self.upload_them_again()

    def lose_masters(self):
        """Every gateway has looked them up. Gives the nodes that they died with."""
        for way in self.ways_to_upload():
            for size in (self.rng.randrange(8, 400_000), 6 * MIB, 2 * STRIPE + 1):
                blob = new_blob(self.rng, size)
                wait_for("an upload", lambda: way(blob))
        for door in self.doors():
            self.read_back(True, client=door)
        nodes = self.victims(5)
        self.cluster.kill(*nodes)
        if self.me.read(self.crowd.archive[-1]).ok:
            raise Stuck("nothing was lost")
        return nodes

    def supersede(self, dead):
        wait_for("the deaths to be seen", lambda: set(dead) <= set(self.nodes("dead")))
        self.replace(dead)
        self.cluster.ask("epoch", "advance", "--supersede")

    def return_empty(self, nodes):
        for name in nodes:
            self.cluster.wipe(name)
        self.cluster.start(*nodes)

    def upload_them_again(self):
        """Each by any way, whichever it first came by, while others read it. The first success has to be enough."""
        blobs, ways = sorted(set(self.crowd.archive)), self.ways_to_upload()
        with self.meanwhile(3 * [lambda: self.me.read(self.me.rng.choice(blobs), ranged=True)]):
            for place, blob in enumerate(self.rng.sample(blobs, len(blobs))):
                way = ways[place % len(ways)] if bytes_of(blob) else ways[0]
                wait_for("an upload", lambda: way(blob))
                self.record.add("uploaded-again", blob=blob, way=way.__name__)
                for door in self.doors():
                    self.read_back(True, [blob], door)
                self.verify_the_certificate_of(blob)
        wait_for("the change to finish", lambda: not self.status()["changing"])
        self.come_clean()
        self.recover()
        self.read_back(True)
        for key in self.crowd.etags:
            wait_for("a name to be read", lambda: self.me.read_name(key).ok, 15)

    def doors(self):
        """A client for each gateway."""
        return [Client(self.crowd, url, self.crowd.cluster_file | {"gateways": [url]}) for url in self.crowd.cluster_file["gateways"]]

    def ways_to_upload(self):
        """Each says whether it was answered with success."""

        def by_http(blob):
            return self.me.put(blob).ok

        def by_put(blob):
            source = self.scratch / "master"
            source.write_bytes(bytes_of(blob))
            done = self.cluster.run("put", source, "--json")
            if done.returncode not in (0, 75) or done.returncode == 0 and json.loads(done.stdout)["id"] != id_of(blob):
                raise Stuck(f"put: {done.stdout[:200]} {done.stderr}")
            return done.returncode == 0 and archived(blob)

        def by_s3(blob):
            return self.me.write_name(f"master-{self.rng.getrandbits(32)}", blob).ok and archived(blob)

        def by_s3_in_parts(blob):
            key = f"master-{self.rng.getrandbits(32)}"
            self.me.multipart(key, blob)
            return key in self.crowd.etags and archived(blob)

        def archived(blob):
            self.crowd.archive.append(blob)
            return True

        return [by_http, by_put, by_s3, by_s3_in_parts]
