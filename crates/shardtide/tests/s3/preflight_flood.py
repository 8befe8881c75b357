"""Preflights queue up while the coordinator, whose pid is given, is paused. A signed request passes them."""

import os
import select
import signal
import socket
import sys
import time
from urllib.parse import urlsplit

from rig import client

s3 = client()
s3.create_bucket(Bucket="reels")
rule = {"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}
s3.put_bucket_cors(Bucket="reels", CORSConfiguration={"CORSRules": [rule]})
# It is not supported, so its answer waits for nothing but the bucket's rules.
link = urlsplit(client(signature_version="s3v4").generate_presigned_url("get_object_torrent", {"Bucket": "reels", "Key": "a"}))


def begin(line):
    connection = socket.create_connection((link.hostname, link.port))
    headers = f"host: {link.netloc}\r\norigin: http://page.test\r\naccess-control-request-method: GET"
    connection.sendall(f"{line} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
    return connection


os.kill(int(sys.argv[1]), signal.SIGSTOP)
try:
    flood = [begin(f"OPTIONS /made-up-{nth}/a") for nth in range(900)]
    time.sleep(0.5)
    signed = begin(f"GET {link.path}?{link.query}")
    time.sleep(0.5)
    # It reports sockets in the order in which they became readable.
    answered = select.epoll()
    for connection in *flood, signed:
        answered.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
finally:
    os.kill(int(sys.argv[1]), signal.SIGCONT)

order = []
while signed.fileno() not in order:
    order += [number for number, _ in answered.poll()]
assert b"access-control-allow-origin: *" in signed.recv(4096)
before = order.index(signed.fileno())
assert before < 800, f"it waited for {before} preflights"
