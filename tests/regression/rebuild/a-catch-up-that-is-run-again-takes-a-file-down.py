#!/usr/bin/env python3
"""An admin drops the holds of a blob that has a name, and later an editor deletes that name. A catch-up is interrupted and run again.
The blob now counts as taken down, so the editor can't undelete it. CONTROL=1 doesn't interrupt the catch-up."""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main
from restore_rig import command, must, rebuild, serve


def interrupt(command, statement=b"SELECT blobs, bytes FROM head"):
    """Sends Ctrl-C when a rebuild sends that statement, just before it finishes. A proxy before PostgreSQL only tells when."""
    server, found, links = socket.create_server(("127.0.0.1", 5433)), threading.Event(), []

    def copy(source, to, watch):
        seen = b""
        try:
            while (data := source.recv(1 << 20)) and not found.is_set():
                to.sendall(data)
                seen += data if watch else b""
                if statement in seen:
                    return found.set()
            if not found.is_set():
                to.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept():
        try:
            while True:
                client, database = server.accept()[0], socket.create_connection(("127.0.0.1", 5432))
                links.extend([client, database])
                threading.Thread(target=copy, args=(client, database, True), daemon=True).start()
                threading.Thread(target=copy, args=(database, client, False), daemon=True).start()
        except OSError:
            pass

    threading.Thread(target=accept, daemon=True).start()
    run = subprocess.Popen([it.replace(":5432", ":5433") for it in command], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    while not found.wait(0.1) and run.poll() is None:
        pass
    run.send_signal(signal.SIGINT)
    say("Ctrl-C: exit", run.wait(30))
    time.sleep(0.5)
    for it in server, *links:
        try:
            it.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        it.close()
    return found.is_set()


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL, postgres=True)
    ada = fleet.cli("token", "create", "ada").stdout.strip()
    data = os.urandom(5000)
    id = fleet.put(data, token=ada)
    must(fleet.s3("PUT", "/reels", token=ada))
    must(fleet.s3("PUT", "/reels/master", data, token=ada))
    time.sleep(8)
    backup = fleet.backup()
    fleet.cli("rm", "--all", id)
    must(fleet.s3("DELETE", "/reels/master", token=ada))
    say("before, by its ID:", fleet.get(id, token=ada)[0])

    fleet.restore(backup)
    if not CONTROL:
        interrupt(command(fleet))
    rebuild(fleet)
    serve(fleet)
    say("after, by its ID:", fleet.get(id, token=ada)[0])
    done = fleet.cli("undelete", "s3://reels/", "--yes", token=ada, check=False)
    say("undelete: exit", done.returncode, done.stdout.strip(), done.stderr.strip())
    return fleet.s3("GET", "/reels/master", token=ada)[:2] != (200, data)


main(case)
