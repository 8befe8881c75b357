#!/usr/bin/env python3
"""Two coordinators are restarted one at a time, as docs/deploying.md says, while editors read. Each restart is a reboot:
SIGTERM, then the machine is off the network for 10 s. The next begins 10 s after `status` shows both running.
With CONTROL=1 the machines stay on the network, and all else is the same."""
import collections, os, re, signal, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, T0, say
from machines import main, until


def case(site):
    site.start_postgres()
    site.deploy(machines=10, gateways=4, flags=["--auto-epoch", "never"])
    if (site.s3("PUT", "/masters")[0], site.s3("PUT", "/masters/one", b"one")[0]) != (200, 200):
        raise SetUp("no object")
    answers, failures = collections.Counter(), []

    def read(gateway):
        while time.time() < T0 + 280:
            status, body, _ = site.s3("GET", "/masters/one", gateway=gateway)
            answers[status] += 1
            if status != 200:
                failures.append(status)
                say(f"GetObject: {status}", re.findall("<Message>(.*)</Message>", body.decode()))
            time.sleep(0.005)

    readers = [threading.Thread(target=read, args=[gateway], daemon=True) for gateway in site.gateways * 6]
    for reader in readers:
        reader.start()
    is_back = lambda: [it["state"] for it in site.status()["processes"] if it["role"] == "coordinator"] == ["running"] * 2
    for name in ["c1", "c2"] * 3:
        say(f"{name} reboots")
        # The other is slow for a moment, as a handshake over a real network is. That only widens the race.
        other = site.procs["c2" if name == "c1" else "c1"]
        other.send_signal(signal.SIGSTOP)
        threading.Timer(0.5, other.send_signal, [signal.SIGCONT]).start()
        site.stop(name, how=signal.SIGTERM)
        time.sleep(1)
        if not CONTROL:
            site.machines[name].unplug()
        time.sleep(10)
        site.machines[name].plug()
        site.spawn(name)
        until("the coordinator", is_back)
        if failures:
            break
        time.sleep(10)
    say("answers:", dict(answers))
    if not all(reader.is_alive() for reader in readers):
        raise SetUp("a reader has ended")
    return bool(failures)


main(case)
