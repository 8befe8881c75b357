"""The acts of an ordinary day, done while something fails: a rolling restart, a revocation, a long listing."""

import base64
import hashlib
import socket
import threading
import time

from .clients import Client
from .cluster import wait_for
from .record import id_of, new_blob
from .web import Answer, exchange

# `deploying.md` says "within seconds".
REVOCATION_SECONDS = 10


class Errands:
    def everything_restarts_in_turn(self):
        """By the steps in `deploying.md`. The crowd's list of gateways stands for the load balancer."""
        for name in self.cluster.names("coordinator"):
            self.restart(name)
            self.status()
        for name in self.nodes("active"):
            self.cluster.ask("maintenance", name, "--for", "10m")
            self.restart(name)
            wait_for("the node to be ready", lambda: name not in str(self.cluster.ask("nodes", name, "--unready")))
            self.cluster.ask("maintenance", name, "--end")
        file = self.crowd.cluster_file
        native, s3 = file["gateways"], file["s3"]["endpoints"]
        for place, name in enumerate(self.cluster.names("gateway")):
            file["gateways"], file["s3"]["endpoints"] = (urls[:place] + urls[place + 1 :] for urls in (native, s3))
            time.sleep(1)
            self.restart(name)
            wait_for("the gateway to be ready", lambda: exchange(native[place], "GET", "/readyz", {}).ok)
        file["gateways"], file["s3"]["endpoints"] = native, s3

    def restart(self, name):
        self.cluster.kill(name, gently=True)
        self.cluster.start(name)

    def a_port_is_taken(self):
        """A gateway waits a moment for its port, and then fails to start rather than move."""
        name, before = self.cluster.names("gateway")[0], self.cluster.file()["gateways"]
        address = ("127.0.0.1", int(before[0].rpartition(":")[2]))
        self.cluster.kill(name)
        with socket.create_server(address) as squatter:
            started = self.cluster.run("local", "start", "--dir", self.cluster.folder, name).returncode == 0
            self.record.add("ports", before=before, after=self.cluster.file()["gateways"], started_without=started)
            threading.Timer(1, squatter.close).start()
            self.cluster.start(name)
        self.record.add("ports", before=before, after=self.cluster.file()["gateways"])

    def a_token_is_revoked(self):
        """Every gateway knows it well, and the coordinator that one may be listening to has gone deaf."""
        path, file = f"/v1/blobs/{id_of(self.crowd.archive[0])}", self.crowd.cluster_file
        for coordinator in self.cluster.names("coordinator"):
            name = f"leaver-{self.rng.getrandbits(32)}"
            token = self.cluster.ask("token", "create", name, "--role", "write")["token"]
            keys = wait_for("its S3 key", lambda: (answer := self.me.web.native("GET", "/v1/access-key", token)).ok and answer.json())
            doors = [
                Client(self.crowd, name, {"token": token, "gateways": [native], "s3": file["s3"] | keys | {"endpoints": [s3]}}).web
                for native, s3 in zip(file["gateways"], file["s3"]["endpoints"])
            ]
            wait_for("the token to work", lambda: all(web.native("GET", path).ok and web.s3("HEAD").ok for web in doors))
            with self.cluster.deaf(coordinator):
                wait_for("the revocation", lambda: self.me.web.native("DELETE", f"/v1/tokens/{name}").status in (200, 204, 404))
                time.sleep(REVOCATION_SECONDS)
                for web in doors:
                    web.note("revoked", web.native("GET", path))
                    web.note("revoked", web.s3("GET", query={"list-type": 2}), s3=True)

    def listings_come_in_pages(self):
        """Each page is from any gateway, during a change, while names are deleted in batches and a coordinator dies."""
        prefix = f"pages-{self.rng.getrandbits(32)}/"
        keys = [f"{prefix}{number}" for number in range(60)]
        for key in keys:
            self.me.write_name(key, new_blob(self.me.rng, 2000))
        self.replace(self.victims(1))
        with self.change(bounded=False):
            for coordinator in self.cluster.names("coordinator"):
                self.list_in_pages(prefix, keys, lambda: self.cluster.kill(coordinator))
                self.cluster.start(coordinator)
                self.list_in_pages(prefix, keys, lambda: self.delete_names(self.rng.sample(keys, 15)))
        self.list_in_pages(prefix, keys, lambda: None)

    def delete_names(self, keys):
        body = f"<Delete>{''.join(f'<Object><Key>{key}</Key></Object>' for key in keys)}</Delete>".encode()
        headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        answer = self.me.web.s3("POST", query={"delete": ""}, headers=headers, body=body)
        for key in keys:
            self.me.web.note("name-delete", answer, key=key, s3=True)

    def list_in_pages(self, prefix, keys, after_the_first):
        """The whole listing counts as one read of each name, so one that is skipped or repeated can't be explained."""
        query, pages = {"list-type": 2, "prefix": prefix, "max-keys": 7}, []
        while not pages or pages[-1].tags("IsTruncated") == ["true"]:
            if pages:
                query["continuation-token"] = pages[-1].tags("NextContinuationToken")[0]
            pages.append(wait_for("a page", lambda: (page := self.me.web.note("part", self.me.web.s3("GET", query=query), s3=True)).ok and page))
            if len(pages) == 1:
                after_the_first()
        listed = [pair for page in pages for pair in zip(page.tags("Key"), page.tags("ETag"))]
        for key in keys:
            etags = [etag for name, etag in listed if name == key]
            self.me.web.note("name-list", Answer(pages[0].t0, pages[-1].t1, 200), key=key, etags=etags, s3=True)
