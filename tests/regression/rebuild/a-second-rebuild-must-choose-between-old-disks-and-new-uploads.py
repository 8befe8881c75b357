#!/usr/bin/env python3
"""Three disks of ten don't mount, and the operator gives their blobs up. The empty mount points join, and editors save
more. Then the disks turn up, and the rebuild is repeated with them, as it has advised. Every blob must be there.
With CONTROL=1 nothing is saved in between."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet, away = Fleet(folder, 10, 1, SMALL), ["node-0", "node-1", "node-2"]
    fleet.stop(*away, how=signal.SIGTERM)
    for name in away:
        fleet.move_to_a_disk(name)
    fleet.start_nodes(away)
    fleet.whole()
    fleet.ready()
    old = [fleet.put(os.urandom(900_000)) for _ in range(2)]
    time.sleep(2)
    backup = fleet.backup()

    def rebuild(token):
        fleet.start_nodes(fleet.nodes)
        rebuild_abandoning(fleet, fleet.nodes)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the nodes", lambda: len(fleet.states()) == 10)
        fleet.settle()

    fleet.stop_all()
    fleet.restore(backup)
    for name in away:
        fleet.unmount(name)
    rebuild("second")
    fleet.advance()
    fleet.ready()
    new = [fleet.put(os.urandom(900_000)) for _ in range(0 if CONTROL else 2)]
    time.sleep(2)

    say("the disks have turned up")
    fleet.stop_all()
    fleet.restore(backup)
    for name in away:
        os.rename(fleet.data(name), fleet.data(name) + ".since")
        os.mkdir(fleet.data(name))
        fleet.mount(name)
    say("first the operator tries to list both directories of each")
    both = [f"127.0.0.1:{9000 + n}" for n in range(3)]
    for name, address in zip(away, both):
        fleet.spawn(name + ".since", "node", "--name", name, "--domain", name, "--data-dir", fleet.data(name) + ".since", "--listen", address,
                    "--coordinators", fleet.COORDINATOR, "--secret-file", fleet.data(name) + ".secret")
        fleet.nodes[name + ".since"] = address
    fleet.start_nodes([it for it in fleet.nodes if "." not in it])
    fleet.listening(fleet.nodes)
    done = fleet.rebuild_as_advised(fleet.nodes)
    if done.returncode and "--retired" in done.stderr:
        done = fleet.rebuild(fleet.nodes, "--retired", ",".join(both), "--abandon-fragments")
    if not done.returncode:
        say("the second directories are left running for a while")
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret("third"))
        until("the nodes", lambda: len(fleet.states()) == 10)
        time.sleep(2)
        fleet.stop(*[name + ".since" for name in away])
        fleet.settle()
    else:
        fleet.stop_all()
        for name in away:
            del fleet.nodes[name + ".since"]
        rebuild("third")
    answers = [[fleet.get(id)[0] for id in ids] for ids in (old, new)]
    say("the old blobs answer", answers[0], "and the new ones", answers[1])
    return set(sum(answers, [])) != {200}


main(case)
