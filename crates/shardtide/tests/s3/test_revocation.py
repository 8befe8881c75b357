"""What a token has under way, on either port, ends when it is revoked."""

import http.client
import json
import os
import uuid
from urllib.parse import urlsplit

from rig import CLUSTER, MIB, Case, client, shardtide


def begin(method, url, length=0, token=None):
    """Sends a request's head, and if it has a body, waits until that is asked for."""
    url = urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc, timeout=60)
    headers = {"content-length": length} | ({"expect": "100-continue"} if length else {})
    if token:
        headers |= {"authorization": f"Bearer {token}", "content-type": "application/json"}
    connection.request(method, f"{url.path}?{url.query}".rstrip("?"), None, headers)
    if length:
        assert connection.sock.recv(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
    return connection


class Revocation(Case):
    def setUp(self):
        super().setUp()
        self.name, self.api = uuid.uuid4().hex, CLUSTER["gateways"][0]
        self.token = shardtide("token", "create", self.name, "--role=admin")["token"]
        self.thief = client(key=shardtide("token", "s3", SHARDTIDE_TOKEN=self.token))

    def begin(self, *args):
        connection = begin(*args)
        self.addCleanup(connection.close)
        return connection

    def revoke(self, gateway):
        revoking = self.begin("DELETE", f"{CLUSTER['gateways'][gateway]}/v1/tokens/{self.name}", 0, CLUSTER["token"])
        self.assertEqual(revoking.getresponse().status, 200)

    def test_held_requests_are_refused_though_their_gateway_may_not_have_heard(self):
        self.put("a", b"master")
        retention, backdoor = shardtide("retention"), uuid.uuid4().hex
        held = [
            ("POST", f"{self.api}/v1/tokens", json.dumps({"name": backdoor, "role": "admin"}), self.token),
            ("PATCH", f"{self.api}/v1/retention", '{"grace_seconds": 0}', self.token),
            ("POST", f"{self.api}/v1/epoch/advance", "{}", self.token),
            ("PUT", f"{self.api}/v1/blobs", "junk", self.token),
            ("PUT", self.thief.generate_presigned_url("put_object", self.at("a")), "vandalised", None),
        ]
        connections = [self.begin(method, url, len(body), token) for method, url, body, token in held]
        self.revoke(gateway=1)
        for connection, (_, _, body, _) in zip(connections, held):
            connection.send(body.encode())
        self.assertEqual([it.getresponse().status for it in connections], [401, 401, 401, 401, 403])
        self.assertEqual((self.read("a"), shardtide("retention")), (b"master", retention))
        self.assertNotIn(backdoor, str(shardtide("token", "list")))

    def test_silent_uploads_downloads_and_idle_connections_end(self):
        self.put("a", os.urandom(20 * MIB))
        link = lambda call: self.thief.generate_presigned_url(call, self.at("a"))
        upload, download = self.begin("PUT", link("put_object"), 10), self.begin("GET", link("get_object")).getresponse()
        idle = [self.begin("HEAD", link("head_object")), self.begin("GET", f"{self.api}/v1/whoami", 0, self.token)]
        for connection in idle:
            connection.getresponse().read()
        self.revoke(gateway=0)
        self.assertRaises((http.client.IncompleteRead, ConnectionError), download.read)
        self.assertIn(b"has been revoked", upload.getresponse().read())
        self.assertEqual([connection.sock.recv(1) for connection in idle], [b"", b""])

    def test_a_connection_is_kept_only_while_its_requests_authenticate(self):
        connection = self.begin("GET", f"{self.api}/v1/whoami", 0, self.token)
        connection.getresponse().read()
        connection.request("GET", "/healthz")
        self.assertTrue(connection.getresponse().will_close)
