"""An S3 client, a rebuild as docs/ledger.md has it, and a second copy of the ledger."""

import http.client
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path

import boto3
from base import CONTROL, T0, SetUp, say
from botocore.config import Config
from botocore.exceptions import ClientError
from rebuild_rig import Fleet, nft, until

GRID = ["--auto-epoch", "never", "--shards", "20", "--tolerate", "4", "--stripe-size", "1MB", "--code", "grid"]


def client(fleet, token=None, gateway=0):
    """It makes one try of each call."""
    key, secret = re.findall(r"KEY(?:_ID)?=(\S+)", fleet.cli("token", "s3", token=token).stdout)
    config = Config(retries={"total_max_attempts": 1}, s3={"addressing_style": "path"})
    return boto3.client("s3", endpoint_url=f"http://127.0.0.1:{7401 + 2 * gateway}", region_name="us-east-1",
                        aws_access_key_id=key, aws_secret_access_key=secret, config=config)


def ask(call, **arguments):
    """The answer, or the error's code."""
    try:
        answer = call(**arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    answer.pop("ResponseMetadata")
    return answer["Body"].read() if "Body" in answer else answer


def rebuild(fleet, *flags):
    done = fleet.rebuild(list(fleet.nodes), *flags)
    if done.returncode and "--abandon-fragments" in done.stderr:
        done = fleet.rebuild(list(fleet.nodes), *flags, "--abandon-fragments")
    if done.returncode:
        raise SetUp("the rebuild was refused")
    return done


def stop_and_restore(fleet, backup):
    """Steps 1 to 3."""
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(list(fleet.nodes))


def serve(fleet):
    """Step 5."""
    fleet.start_control()
    fleet.ready()


class TwoCopies(Fleet):
    """The machine with the ledger, a coordinator and gateway 1 freezes, and a spare takes over with a copy of the ledger that
    lacks nothing. When the old machine wakes up, its link takes a moment longer. The nodes and gateway 0 know both coordinators'
    addresses, and gateway 1 only its own machine's. No node fails."""

    COORDINATOR = "127.0.0.1:7410,127.0.0.1:7411"
    # The old machine's processes have this group, by which their packets are known.
    GROUP = "4242"
    LINK_DOWN = f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        ip daddr 127.0.0.1 tcp dport 7410 drop; meta skgid {GROUP} tcp dport 8000-8099 drop; }}; }}"""

    def spawn(self, name, *args, wrap=()):
        if name in ("coordinator", "gateway-1"):
            args = ["127.0.0.2:7410" if it == self.COORDINATOR else it for it in args]
            wrap = ["setpriv", "--regid", self.GROUP, "--clear-groups"]
        super().spawn(name, *args, wrap=wrap)

    def request(self, port, method, path, body, headers):
        """An S3 client of gateway 1 gives up after 5 s."""
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=5 if port == 7403 else 60)
        try:
            link.request(method, path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read(), dict(answer.getheaders())
        finally:
            link.close()

    def old_machine(self):
        pids = [self.procs[it].pid for it in ("coordinator", "gateway-1")]
        children = [it.read_text() for it in Path(f"/proc/{pids[0]}/task").glob("*/children")]
        return pids + [int(it) for it in " ".join(children).split()]

    def fail_over(self):
        self.frozen = self.old_machine()
        for pid in self.frozen:
            os.kill(pid, signal.SIGSTOP)
        nft(self.LINK_DOWN)
        os.mkdir(f"{self.dir}/spare")
        for name in "ledger.db", "ledger.db-wal":
            shutil.copy(f"{self.dir}/ledger/{name}", f"{self.dir}/spare")
        self.spawn("spare", "coordinator", "--ledger", f"sqlite://{self.dir}/spare/ledger.db", "--listen", "0.0.0.0:7411",
                   "--secret-file", self.secret)
        until("the spare to confirm an upload", lambda: self.put(os.urandom(100)))
        say("the ledger's machine is frozen, and a spare serves a whole copy of its ledger")

    def wake(self, link_after=0.9):
        """It returns just before the link is back, so that the caller's request is waiting for the nodes then."""
        for pid in self.frozen:
            os.kill(pid, signal.SIGCONT)
        say(f"the old machine wakes up, and its link {link_after} s later")
        self.link = threading.Timer(link_after, nft, ["delete table inet cut"])
        self.link.start()
        time.sleep(link_after - 0.4)

    def stop_all(self, *how):
        if hasattr(self, "link"):
            self.link.join()
        super().stop_all(*how)


def in_some_run(case):
    """The stale copy stops once it hears the nodes, so its rows have to reach them first. This repeats a case that has lost that race."""
    def runs(folder):
        for nth in range(1 if CONTROL else 4):
            os.mkdir(f"{folder}/{nth}")
            if case(f"{folder}/{nth}"):
                return True
            Fleet.all[-1].close()
            if time.time() > T0 + 110:
                break
        return False
    return runs
