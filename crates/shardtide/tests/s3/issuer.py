"""A real issuer of OpenID Connect on this machine's loopback: Glewlwyd, as `scripts/install-test-tools` unpacks it."""

import base64
import http.client
import json
import os
import socket
import sqlite3
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import parse_qs, urlencode, urlsplit

ROOT = Path(__file__).resolve().parents[4] / "target/glewlwyd/usr"
PASSWORD = "password"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def certify(folder, name, *flags):
    request = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem"
    subprocess.run([*request.split(), *flags], cwd=folder, check=True, capture_output=True)


class Issuer:
    def __init__(self, redirect_uris, scheme="http"):
        self.folder, self.port = tempfile.TemporaryDirectory(), free_port()
        self.origin = f"{scheme}://127.0.0.1:{self.port}"
        self.url, path = f"{self.origin}/api/oidc", Path(self.folder.name)
        with sqlite3.connect(path / "db") as db:
            db.executescript((ROOT / "share/dbconfig-common/data/glewlwyd/install/sqlite3").read_text())
            (users,) = db.execute("SELECT gumi_parameters FROM g_user_module_instance").fetchone()
            users = json.loads(users) | {"pbkdf2-iterations": 1000}
            users["data-format"]["groups"] = {"multiple": True, "read": True, "write": True}
            db.execute("UPDATE g_user_module_instance SET gumi_parameters = ?", [json.dumps(users)])
        modules = {"user": "user", "user_middleware": "user_middleware", "client": "client", "user_auth_scheme": "scheme", "plugin": "plugin"}
        os.makedirs(ROOT / "lib/glewlwyd/user_middleware", exist_ok=True)
        settings = {f"{name}_module_path": str(ROOT / "lib/glewlwyd" / folder) for name, folder in modules.items()} | {
            "port": self.port,
            "bind_address": "127.0.0.1",
            "external_url": self.origin,
            "login_url": "login.html",
            "api_prefix": "api",
            "log_mode": "console",
            "log_level": "ERROR",
            "cookie_secure": 0,
            "session_key": "SESSION",
            "admin_scope": "g_admin",
            "profile_scope": "g_profile",
            "hash_algorithm": "SHA512",
        }
        self.authority = path / "authority.pem" if scheme == "https" else None
        if self.authority:
            certify(path, "authority")
            leaf = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
            certify(path, "own", "-CA", "authority.pem", "-CAkey", "authority.key", *leaf)
            settings |= {f"secure_connection_{it}_file": f"{path}/own.{it}" for it in ["key", "pem"]}
            settings["use_secure_connection"] = True
        lines = [f"{name}={json.dumps(value)}" for name, value in settings.items()]
        (path / "conf").write_text("\n".join([*lines, f'database={{ type="sqlite3" path="{path}/db" }};\n']))
        self.start()
        self.admin = self.log_in("admin")
        self.ok("POST", "/api/mod/plugin/", self.plugin(), self.admin)
        for name in ["shardtide", "another"]:
            client = {"client_id": name, "confidential": False, "authorization_type": ["code"], "redirect_uri": redirect_uris}
            self.ok("POST", "/api/client/", client | {"enabled": True}, self.admin)

    def plugin(self):
        """With a new key."""
        key = subprocess.check_output(["openssl", "genrsa", "2048"], text=True, stderr=subprocess.DEVNULL)
        Path(self.folder.name, "signing.key").write_text(key)
        public = subprocess.check_output(["openssl", "pkey", "-pubout"], input=key, text=True)
        claims = [("groups", "groups"), ("preferred_username", "name")]
        parameters = {
            "iss": self.url,
            "jwt-type": "rsa",
            "jwt-key-size": "256",
            "key": key,
            "cert": public,
            "jwks-show": True,
            "access-token-duration": 3600,
            "refresh-token-duration": 3600,
            "code-duration": 600,
            "auth-type-code-enabled": True,
            "auth-type-refresh-enabled": True,
            "pkce-allowed": True,
            "pkce-required": True,
            "claims": [{"name": name, "user-property": of, "type": "string", "mandatory": True} for name, of in claims],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "oidc", "enabled": True, "parameters": parameters}

    def change_key(self):
        self.ok("PUT", "/api/mod/plugin/oidc", self.plugin(), self.admin)
        self.ok("PUT", "/api/mod/plugin/oidc/reset", None, self.admin)

    def start(self):
        self.process = subprocess.Popen([ROOT / "bin/glewlwyd", f"--config-file={self.folder.name}/conf"])
        while self.process.poll() is None:
            try:
                return self.ok("GET", "/config")
            except ConnectionError:
                time.sleep(0.02)
        raise AssertionError("the issuer has ended")

    def stop(self):
        self.process.kill()
        self.process.wait()

    def close(self):
        self.stop()
        self.folder.cleanup()

    def ask(self, method, path, body=None, cookie=""):
        is_form = isinstance(body, str)
        kind = "application/x-www-form-urlencoded" if is_form else "application/json"
        if self.authority:
            context = ssl.create_default_context(cafile=self.authority)
            connection = http.client.HTTPSConnection("127.0.0.1", self.port, context=context)
        else:
            connection = http.client.HTTPConnection("127.0.0.1", self.port)
        connection.request(method, path, body if is_form or body is None else json.dumps(body), {"content-type": kind, "cookie": cookie})
        answer = connection.getresponse()
        answer.body = answer.read()
        connection.close()
        return answer

    def ok(self, *request):
        answer = self.ask(*request)
        assert answer.status == 200, (request[:2], answer.status, answer.body)
        return answer

    def log_in(self, user):
        return self.ok("POST", "/api/auth/", {"username": user, "password": PASSWORD}).headers["set-cookie"].split(";")[0]

    def add_user(self, user, *groups, name=None):
        self.ok("POST", "/api/user/", self.record(user, groups, name), self.admin)
        for client in ["shardtide", "another"]:
            self.ok("PUT", f"/api/auth/grant/{client}/", {"scope": "openid"}, self.log_in(user))

    def set_groups(self, user, *groups, name=None):
        self.ok("PUT", f"/api/user/{user}", self.record(user, groups, name), self.admin)

    def record(self, user, groups, name):
        return {"username": user, "name": name or user, "password": PASSWORD, "scope": ["openid"], "groups": groups, "enabled": True}

    def authorize(self, user, url):
        """Does what a browser would with this address of the issuer's, and gives the address to which it is sent back."""
        assert url.startswith(self.origin), url
        answer = self.ask("GET", f"{url.removeprefix(self.origin)}&g_continue", None, self.log_in(user))
        assert answer.status == 302, (answer.status, answer.body)
        return answer.headers["location"]

    def id_token(self, user, redirect_uri, client="shardtide"):
        asked = {"client_id": client, "redirect_uri": redirect_uri}
        # RFC 7636's example.
        challenge = {"code_challenge": "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM", "code_challenge_method": "S256"}
        query = urlencode(asked | challenge | {"response_type": "code", "scope": "openid", "nonce": "n"})
        (code,) = parse_qs(urlsplit(self.authorize(user, f"{self.url}/auth?{query}")).query)["code"]
        trade = asked | {"grant_type": "authorization_code", "code": code, "code_verifier": "dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk"}
        return json.loads(self.ok("POST", "/api/oidc/token", urlencode(trade)).body)["id_token"]

    def with_claims(self, id_token, **claims):
        """Signs it again with these claims, as another make of issuer would give them."""

        def encoded(data):
            return base64.urlsafe_b64encode(data).decode().rstrip("=")

        head, body, _ = id_token.split(".")
        signed = f"{head}.{encoded(json.dumps(json.loads(base64.urlsafe_b64decode(body + '==')) | claims).encode())}"
        sign = ["openssl", "dgst", "-sha256", "-sign", f"{self.folder.name}/signing.key"]
        return f"{signed}.{encoded(subprocess.check_output(sign, input=signed.encode()))}"


if __name__ == "__main__":
    # For a browser's test. It has ada in the group show, and lasts until its input ends.
    issuer = Issuer(sys.argv[1:])
    try:
        issuer.add_user("ada", "show")
        print(issuer.url, flush=True)
        for url in sys.stdin:
            print(issuer.authorize("ada", url.strip()), flush=True)
    finally:
        issuer.close()
