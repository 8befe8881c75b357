import socket, threading
from fleet import *


def interrupt(command, statement):
    """Sends a rebuild Ctrl-C once it has committed that statement. A proxy in front of PostgreSQL only tells when."""
    with socket.create_server(("127.0.0.1", 5433)) as server:
        server.settimeout(30)
        run = subprocess.Popen([it.replace(":5432", ":5433") for it in command], stderr=subprocess.DEVNULL)
        client, database = server.accept()[0], socket.create_connection(("127.0.0.1", 5432))

    def answer():
        try:
            while data := database.recv(1 << 20):
                client.sendall(data)
        except OSError:
            pass
    threading.Thread(target=answer, daemon=True).start()
    seen = b""
    while not re.search(statement + b".*COMMIT", seen, re.S) and (data := client.recv(1 << 20)):
        database.sendall(data)
        seen += data
    run.send_signal(signal.SIGINT)
    say("Ctrl-C: exit", run.wait(30))
    time.sleep(0.5)
    database.shutdown(socket.SHUT_RDWR)
