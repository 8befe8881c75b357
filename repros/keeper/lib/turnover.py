"""Stands for two weeks of a large fleet's turnover."""
import threading
from fleet import *


def end_secrets(fleet, count):
    """Four spare names each get one new machine after another, with a new secret, which ends the last one's. They then retire."""
    def replace(name):
        for _ in range(count // 4):
            fleet.wipe(name)
            os.remove(secret := f"{fleet.dir}/data/{name}.secret")
            fleet.cli("secret", "node", name, secret, "--secret-file", fleet.secret)
            joins = fleet.log(name).count("joined cluster")
            fleet.start_node(name)
            until("a join", lambda: fleet.log(name).count("joined cluster") > joins)

    spares = fleet.add(4)
    threads = [threading.Thread(target=replace, args=(it,)) for it in spares]
    [it.start() for it in threads]
    [it.join() for it in threads]
    fleet.cli("retire", *spares)
    fleet.stop(*spares)
    for name in spares:
        del fleet.nodes[name]
    time.sleep(3)
    say(count, "newer secrets have ended")
