#!/usr/bin/env python3
"""An editor has a line of 2 Mbit/s, behind a router whose queue holds 1,000 packets, as Linux has by default. Nothing
fails. `put` of a file of 16 MB must save it, as curl does. Needs tc, nsenter and veth. About 100 s.
CONTROL=1 gives the router a queue of 50 packets. CURL=1 sends with curl, on the line with the long queue."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL
from command_rig import CHILDREN, begin, call, pid, random_file, sh, start, up, verdict, wait_for

begin("tc", "nsenter", "curl")
up()


def machine():
    CHILDREN.append(subprocess.Popen(["unshare", "-n", "sleep", "900"]))
    pid = CHILDREN[-1].pid
    wait_for(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), "a namespace")
    return pid, f"nsenter -t {pid} -n"


(router_pid, router), (editor_pid, editor) = machine(), machine()
sh(f"ip link add name site type veth peer name wan netns {router_pid}")
sh(f"{router} ip link add name lan type veth peer name eth netns {editor_pid}")
for on, device, address in (("", "site", "10.1.0.1"), (router, "wan", "10.1.0.2"), (router, "lan", "10.2.0.1"), (editor, "eth", "10.2.0.2")):
    sh(f"{on} ip addr add {address}/24 dev {device} && {on} ip link set {device} gso_max_segs 1 up")
sh(f"ip route add default via 10.1.0.2 && {editor} ip route add default via 10.2.0.1 congctl cubic")  # The usual default.
sh(f"{router} sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'")
sh(f"{router} tc qdisc add dev wan root tbf rate {os.environ.get('RATE', '2mbit')} burst 8k limit {(50 if CONTROL else 1000) * 1514}")

os.kill(pid("gateway-0"), signal.SIGKILL)
time.sleep(1)
start("gateway", "--config", f"{os.getcwd()}/cluster/config/gateway-0.toml", "--listen", "0.0.0.0:7400", "--allow-plain-http",
      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
wait_for(lambda: subprocess.run("curl --noproxy '*' -fs http://10.1.0.1:7400/readyz", shell=True, capture_output=True).returncode == 0, "the gateway")

id = random_file("master", int(os.environ.get("SIZE", 16_000_000)))
line = f"$SHARDTIDE put master --endpoint http://10.1.0.1:7400 {os.environ.get('FLAGS', '')}"
if os.environ.get("CURL") == "1":
    line = "curl --noproxy '*' -fsS -o /dev/null -H \"Authorization: Bearer $SHARDTIDE_TOKEN\" -T master http://10.1.0.1:7400/v1/blobs"
began = time.time()
done = subprocess.run(f"{editor} timeout 400 {line}", shell=True, capture_output=True, text=True)
print(f"exit {done.returncode} after {time.time() - began:.0f} s: {done.stderr.strip()}")
print("the line:", sh(f"{router} tc -s qdisc show dev wan").splitlines()[1])
print("/readyz:", call("GET", "/readyz")[0], " the blob:", call("HEAD", f"/v1/blobs/{id}")[0])
verdict(done.returncode != 0, "put gave up on a sound gateway" if done.returncode else "it is saved")
