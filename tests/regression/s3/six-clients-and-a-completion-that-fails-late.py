#!/usr/bin/env python3
"""Six real clients upload in parts that have to be read back, directly and behind nginx and HAProxy. Once the early 200 has begun, the upload is
aborted, or its gateway is killed too, or nothing happens. A client must report success exactly if the object exists.
Needs boto3, awscli, awscrt, minio, rclone, java and mvn (or MINIO_JARS), nginx, haproxy and tc. It takes a quarter of an hour: ONLY=crt takes one client."""
import atexit, os, signal, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
LIB = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib")
sys.path.insert(0, LIB)
import contextlib, re, socket, threading
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate, minio_classpath

classpath = minio_classpath()
isolate()
signal.alarm(0)
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--gateways", "2")
other, work, wrong, case = cluster.client(1), cluster.work, [], {}
other.must("PUT", "/reels")
folders = " ".join(f"{it}_temp_path {work}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
open(work + "/nginx.conf", "w").write(f"""daemon off; master_process off; user root; pid {work}/nginx.pid; events {{}}
http {{ access_log off; {folders} server {{ listen 127.0.0.1:9001; client_max_body_size 0;
    location / {{ proxy_set_header Host $http_host; proxy_pass http://127.0.0.1:9000; }} }} }}""")
open(work + "/haproxy.cfg", "w").write("global\n maxconn 100\n nbthread 2\nlisten s3\n mode http\n bind 127.0.0.1:9002\n server g 127.0.0.1:9000\n")
open(work + "/aws", "w").write("[default]\ns3 =\n multipart_chunksize = 10000001\n")
for words in ["nginx", "-e", work + "/nginx.log", "-c", work + "/nginx.conf"], ["haproxy", "-db", "-f", work + "/haproxy.cfg"]:
    proxy = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    atexit.register(lambda proxy=proxy: (proxy.kill(), proxy.wait()))
tc = lambda words: subprocess.run(["tc", "qdisc", *words.split()], capture_output=True)


def relay(source, sink):
    """Passes every byte on unchanged. It slows the network for the first completion, and chooses the moment of the fault."""
    try:
        while data := source.recv(1 << 16):
            if "upload" not in case and (found := re.match(rb"POST \S*uploadId=(\w+)", data)):
                case["upload"] = found[1].decode()
                tc("add dev lo root tbf rate 40mbit burst 256kb latency 20ms")
            sink.sendall(data)
            if b"x-accel-buffering" in data[:1000] and "is_early" not in case:
                case["is_early"] = True
                case["fault"] == "kill" and cluster.signal("gateway-0", signal.SIGKILL)
                case["fault"] != "none" and other("DELETE", "/reels/" + case["key"], query={"uploadId": case["upload"]})
                tc("del dev lo root")
                case["fault"] == "kill" and threading.Timer(1, cluster.start, ["gateway-0"]).start()
    except OSError:
        pass
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def listen(server):
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", urlsplit(cluster.s3[0]).port))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=relay, args=ends, daemon=True).start()


threading.Thread(target=listen, args=[socket.create_server(("127.0.0.1", 9000))], daemon=True).start()
python = lambda script: lambda host, key: [sys.executable, "-c", "import os, sys; host, key = sys.argv[1:]; "
    "keys = os.environ['AWS_ACCESS_KEY_ID'], os.environ['AWS_SECRET_ACCESS_KEY']\n" + script, host, key]
CLIENTS = {
    "boto3": python("""import boto3, boto3.s3.transfer as it
config = it.TransferConfig(multipart_chunksize=10_000_001, preferred_transfer_client="classic")
boto3.client("s3").upload_file("master", "reels", key, Config=config)"""),
    "aws": lambda host, key: ["aws", "s3", "cp", "--quiet", "master", "s3://reels/" + key],
    "crt": python("""from awscrt import auth, http, s3
signing = s3.create_default_s3_signing_config(region="us-east-1", credential_provider=auth.AwsCredentialsProvider.new_static(*keys))
client = s3.S3Client(region="us-east-1", signing_config=signing, tls_mode=s3.S3RequestTlsMode.DISABLED, part_size=10_000_001)
head = http.HttpHeaders([("host", host), ("content-length", str(os.path.getsize("master")))])
request = client.make_request(type=s3.S3RequestType.PUT_OBJECT, request=http.HttpRequest("PUT", "/reels/" + key, head), send_filepath="master")
request.finished_future.result()"""),
    "rclone": lambda host, key: ["rclone", "copyto", "--s3-upload-cutoff=1M", "--s3-chunk-size=10000001B", "--s3-no-head", "--ignore-size", "--ignore-checksum",
                                 "--retries=1", f"--s3-endpoint=http://{host}", "master", ":s3,provider=Other,env_auth=true,no_check_bucket=true:reels/" + key],
    "minio-python": python("""import minio; minio.Minio(host, *keys, secure=False).fput_object("reels", key, "master", part_size=10_000_001)"""),
    "minio-java": lambda host, key: ["java", "-cp", classpath or give_up("no SDK"), LIB + "/Upload.java", "http://" + host, "reels", key, "master"],
}
for name in os.environ.get("ONLY", " ".join(CLIENTS)).split():
    for route, port in ("direct", 9000), ("nginx", 9001), ("haproxy", 9002):
        for fault in ["none"] if CONTROL else ["none", "abort", "kill"]:
            open(work + "/master", "wb").write(data := os.urandom(60_000_000))
            case.clear(), case.update(fault=fault, key=(key := f"{name}-{route}-{fault}"))
            env = cluster.env() | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}", "AWS_CONFIG_FILE": work + "/aws"}
            ran = subprocess.run(CLIENTS[name](f"127.0.0.1:{port}", key), cwd=work, env=env, capture_output=True, text=True, timeout=300)
            "is_early" in case or give_up(f"{key}: no early answer. {ran.stdout} {ran.stderr}")
            time.sleep(4 * (fault == "kill"))
            is_saved = other("GET", "/reels/" + key).body == data
            print(key, "exits with", ran.returncode, "and it is", "saved" if is_saved else "not saved", flush=True)
            wrong += [key] * (ran.returncode == 0 and not is_saved or fault == "none" and ran.returncode != 0)
verdict(wrong)
