"""Signing in through a real issuer: with the command line, HTTP and AWS's tools."""

import base64
import http.client
import json
import os
import re
import subprocess
import tempfile
import time
import unittest
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

import boto3
from issuer import Issuer, free_port
from privileges import Holder, api, status_of, unique
from rig import CLUSTER, S3, Case, b3sum, client, send, shardtide
from rights import allowed, group, refusal, soon

PORT = free_port()
BACK = f"http://127.0.0.1:{PORT}/"


def trust(*flags):
    shardtide("sign-on", "set", ISSUER.url, "--client-id=shardtide", "--ask-for=", *flags)


def setUpModule():
    global ISSUER
    ISSUER = Issuer([BACK])
    unittest.addModuleCleanup(ISSUER.close)
    trust()


def trade(id_token):
    status, body = api(None, "POST /v1/sign-on", {"id_token": id_token})
    return status, json.loads(body)


class Person(Holder):
    def __init__(self, user):
        status, answer = trade(ISSUER.id_token(user, BACK))
        assert status == 200, answer
        self.name, self.token = answer["grant"]["name"], answer["token"]
        self.s3 = client(key=json.loads(self.api("GET /v1/access-key")[1]))


class SignOn(Case):
    def setUp(self):
        super().setUp()
        self.one, self.two = (group(f"write:{self.bucket}/{it}/") for it in "ab")
        self.user = unique()
        ISSUER.add_user(self.user, self.one, "unknown here")
        self.home = self.enterContext(tempfile.TemporaryDirectory())
        self.env = {name: it for name, it in os.environ.items() if not name.startswith(("SHARDTIDE_TOKEN", "AWS_"))}
        self.env |= {"HOME": self.home, "XDG_STATE_HOME": self.home, "AWS_EC2_METADATA_DISABLED": "true"}
        self.env |= {"AWS_DEFAULT_REGION": S3["region"], "AWS_ENDPOINT_URL": S3["endpoints"][0]}

    def run_as_editor(self, *command, **more):
        return subprocess.check_output(command, env=self.env | more, text=True)

    def writes(self, person):
        return [status_of(person.s3.put_object, **self.at(f"{it}/{unique()}")) for it in "ab"]

    def test_login_leaves_a_token_for_the_commands_and_keys_for_the_aws_cli(self):
        for is_pasted in [False, True]:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            with subprocess.Popen(["shardtide", "login", f"--port={PORT}"], env=self.env, text=True, **pipes) as login:
                asked = "".join(login.stderr.readline() for _ in range(3))
                self.assertIn("Open this in a browser", asked)
                back = ISSUER.authorize(self.user, asked.split()[-1])
                urlopen(f"{BACK}?code=somebody-elses&state=wrong").read()
                if not is_pasted:
                    urlopen(back).read()
                said, _ = login.communicate(back + "\n" if is_pasted else "")
            self.assertIn(f"{self.user} is allowed write:{self.bucket}/a/, until", said)
        self.run_as_editor("shardtide", "put", __file__, "--to", f"s3://{self.bucket}/a/first")
        with open(f"{self.home}/config", "w") as config:
            config.write("[default]\ncredential_process = shardtide token s3 --credential-process\n")
        listed = self.run_as_editor("aws", "s3", "ls", f"s3://{self.bucket}/a/", AWS_CONFIG_FILE=config.name)
        self.assertIn("first", listed)
        (saved,) = (it for it in os.scandir(f"{self.home}/shardtide") if it.name.startswith("login"))
        self.assertEqual(saved.stat().st_mode & 0o77, 0)
        self.run_as_editor("shardtide", "logout")
        self.assertFalse(os.path.exists(saved))

    def test_the_aws_cli_trades_an_id_token_by_itself(self):
        with open(f"{self.home}/proof", "w") as proof:
            proof.write(ISSUER.id_token(self.user, BACK))
        sts = {"AWS_WEB_IDENTITY_TOKEN_FILE": proof.name, "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/any"}
        sts["AWS_ENDPOINT_URL_STS"] = f"{CLUSTER['gateways'][1]}/sts"
        self.run_as_editor("aws", "s3", "cp", __file__, f"s3://{self.bucket}/a/copy", **sts)
        self.assertIn("copy", self.run_as_editor("aws", "s3", "ls", f"s3://{self.bucket}/a/", **sts))
        self.assertEqual(shardtide("events", f"s3://{self.bucket}/a/")["by"], self.user)
        shardtide("token", "revoke", self.user)
        keys = boto3.client("sts", endpoint_url=sts["AWS_ENDPOINT_URL_STS"], region_name=S3["region"])
        asked = {"RoleArn": sts["AWS_ROLE_ARN"], "RoleSessionName": "any", "WebIdentityToken": ISSUER.id_token(self.user, BACK)}
        self.refused("AccessDenied", keys.assume_role_with_web_identity, **asked)

    def test_she_moves_with_her_next_sign_in_and_keeps_her_holds_and_uploads(self):
        first, blob = Person(self.user), os.urandom(10)
        self.assertEqual(self.writes(first), [200, 403])
        first.api("PUT /v1/blobs", blob)
        first.api(f"PUT /v1/uploads/{'1' * 64}/parts/1", b"part")
        ISSUER.set_groups(self.user, self.two, name="renamed")
        second = Person(self.user)
        self.assertEqual([self.writes(it) for it in (first, second)], [[403, 200]] * 2)
        self.assertEqual((second.name, second.api(f"GET /v1/blobs/{b3sum(blob)}")), (self.user, (200, blob)))
        self.assertEqual(len(json.loads(second.api(f"GET /v1/uploads/{'1' * 64}")[1])), 1)
        ISSUER.set_groups(self.user)
        self.assertEqual(trade(ISSUER.id_token(self.user, BACK))[0], 403)
        allowed(second)

    def test_no_old_proof_gives_a_group_back(self):
        def proof(*groups):
            ISSUER.set_groups(self.user, *groups)
            time.sleep(1.1)  # A proof is dated to the second.
            return ISSUER.id_token(self.user, BACK)

        def groups_after(proof):
            return trade(proof)[1]["grant"]["groups"]

        first, both, last = proof(self.one), proof(self.one, self.two), proof(self.one)
        self.assertEqual([groups_after(it) for it in (first, last, both)], [[self.one]] * 3)
        both = proof(self.one, self.two)
        self.assertEqual(len(groups_after(both)), 2)
        shardtide("token", "edit", self.user, "--remove-group", self.two)
        self.assertEqual((groups_after(both), len(groups_after(proof(self.one, self.two)))), ([self.one], 2))

    def test_another_client_ends_a_sessions_transfers(self):
        ada = Person(self.user)
        slow = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][0]).netloc, timeout=100)
        self.addCleanup(slow.close)
        slow.request("PUT", "/v1/blobs", b"half", {"authorization": f"Bearer {ada.token}", "content-length": "8"})
        self.addCleanup(trust)
        shardtide("sign-on", "set", ISSUER.url, "--client-id=another")
        self.assertEqual(slow.getresponse().status, 401)

    def test_who_is_shut_out_loses_every_session_and_link_and_signs_in_no_more(self):
        ada, proof = Person(self.user), ISSUER.id_token(self.user, BACK)
        link = ada.s3.generate_presigned_url("put_object", self.at("a/new"))
        slow = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][1]).netloc, timeout=100)
        self.addCleanup(slow.close)
        slow.request("PUT", "/v1/blobs", b"half", {"authorization": f"Bearer {ada.token}", "content-length": "8"})
        shardtide("token", "revoke", ada.name)
        self.assertEqual([slow.getresponse().status, ada.api("GET /v1/whoami")[0], send("PUT", link)[0]], [401, 401, 403])
        self.assertIn("shut you out", trade(proof)[1]["detail"])
        self.assertTrue(next(it["is_shut_out"] for it in shardtide("token", "list") if it["name"] == ada.name))
        shardtide("token", "edit", ada.name, "--let-in")
        self.assertEqual([self.writes(it) for it in (Person(self.user), ada)], [[200, 403], [403, 403]])

    def test_a_session_ends_with_its_keys_and_its_transfers(self):
        trust("--session=10s")
        self.addCleanup(trust)
        ada = Person(self.user)
        slow = http.client.HTTPConnection(urlsplit(CLUSTER["gateways"][0]).netloc, timeout=100)
        self.addCleanup(slow.close)
        slow.request("PUT", "/v1/blobs", b"half", {"authorization": f"Bearer {ada.token}", "content-length": "8"})
        self.assertEqual(slow.getresponse().status, 401)
        soon(lambda: self.writes(ada) == [403, 403])

    def test_only_this_issuers_own_proof_for_this_client_counts(self):
        def encoded(value):
            return base64.urlsafe_b64encode(json.dumps(value).encode()).decode().rstrip("=")

        head, body, signature = ISSUER.id_token(self.user, BACK).split(".")
        more = encoded(json.loads(base64.urlsafe_b64decode(body + "==")) | {"groups": [self.two]})
        unsigned, of_another = encoded({"alg": "none"}), ISSUER.id_token(self.user, BACK, "another")
        for wrong in ["", "x", f"{head}.{more}.{signature}", f"{unsigned}.{body}.", of_another]:
            self.assertEqual(trade(wrong)[0], 401, wrong)
        for field in ["verifier", "nonce", None]:
            begun = json.loads(api(None, "POST /v1/sign-on/begin", {"redirect_uri": BACK})[1])
            code = re.search(r"code=([^&]+)", ISSUER.authorize(self.user, begun["url"]))[1]
            pending = begun["pending"] | ({field: "a" * 43} if field else {})
            status, _ = api(None, "POST /v1/sign-on", {"code": {"code": code, "pending": pending}})
            self.assertEqual(status, 401 if field else 200)

    def test_other_issuers_claims_are_taken_once_the_proof_is_valid_and_for_this_client(self):
        proof, now, both = ISSUER.id_token(self.user, BACK), int(time.time()), ["project", "shardtide"]
        for claims, expected in [
            ({"nbf": now + 60}, 200),
            ({"nbf": now + 3000}, 401),
            ({"nbf": "soon"}, 401),
            ({"updated_at": "2024-05-01T12:00:00.000Z", "email_verified": "true"}, 200),
            ({"aud": both, "azp": "shardtide"}, 200),
            ({"aud": both, "azp": "project"}, 401),
            ({"aud": both, "azp": None}, 401),
            ({"aud": ["project"], "azp": "shardtide"}, 401),
        ]:
            self.assertEqual(trade(ISSUER.with_claims(proof, **claims))[0], expected, claims)

    def test_sts_is_served_with_a_trailing_slash_too(self):
        form = urlencode({"Action": "AssumeRoleWithWebIdentity", "WebIdentityToken": ISSUER.id_token(self.user, BACK)})
        self.assertIn(b"<AccessKeyId>", urlopen(f"{CLUSTER['gateways'][0]}/sts/", form.encode()).read())

    def test_nobody_gets_what_is_a_tokens_by_choosing_its_name(self):
        live, gone = Holder("write"), Holder("write")
        gone.api("PUT /v1/blobs", b"theirs")
        shardtide("token", "revoke", gone.name)
        for name in [live.name, gone.name]:
            ISSUER.add_user(user := unique(), self.one, name=name)
            person = Person(user)
            self.assertRegex(person.name, f"^{name}#")
            self.assertEqual(person.run("ls"), "")

    def test_an_issuer_that_is_down_stops_no_session_and_may_come_back_with_a_new_key(self):
        ada = Person(self.user)
        begun = json.loads(api(None, "POST /v1/sign-on/begin", {"redirect_uri": BACK})[1])
        ISSUER.stop()
        try:
            self.assertEqual(self.writes(ada), [200, 403])
            self.assertEqual(api(None, "POST /v1/sign-on", {"code": {"code": "x", "pending": begun["pending"]}})[0], 503)
            self.assertIn("can't be used", refusal("sign-on", "set", ISSUER.url, "--client-id=other"))
        finally:
            ISSUER.start()
        ISSUER.change_key()
        self.assertEqual([self.writes(it) for it in (ada, Person(self.user))], [[200, 403]] * 2)

    def test_another_issuer_needs_its_authority_and_its_people_are_other_people(self):
        ada, other = Person(self.user), Issuer([BACK], "https")
        self.addCleanup(other.close)
        self.addCleanup(trust)
        other.add_user(self.user, self.one)
        change = ["sign-on", "set", other.url, "--client-id=shardtide"]
        self.assertIn("certificate", refusal(*change))
        self.assertEqual(trade(other.id_token(self.user, BACK))[0], 401)
        shardtide(*change, f"--issuer-ca-file={other.authority}")
        self.assertRegex(trade(other.id_token(self.user, BACK))[1]["grant"]["name"], f"^{self.user}#")
        self.assertEqual([ada.api("GET /v1/whoami")[0], trade(ISSUER.id_token(self.user, BACK))[0]], [401, 401])

    def test_her_quota_covers_all_her_sessions(self):
        first = Person(self.user)
        shardtide("quota", "set", f"token:{first.name}", "10")
        first.s3.put_object(**self.at("a/first"), Body=b"8 bytes.")
        self.assertEqual(status_of(Person(self.user).s3.put_object, **self.at("a/second"), Body=b"8 bytes."), 403)

    def test_turning_it_off_ends_every_session_for_good(self):
        ada = Person(self.user)
        shardtide("sign-on", "off")
        self.assertEqual(trade(ISSUER.id_token(self.user, BACK))[0], 404)
        trust()
        self.assertEqual((ada.api("GET /v1/whoami")[0], Person(self.user).name), (401, ada.name))


if __name__ == "__main__":
    unittest.main()
