#!/usr/bin/env python3
"""Chromium uploads two files with accents in their names by a form. Both succeed, under the folder's own key, so one is gone.

The page names no encoding, so the browser sends the names in Windows-1252. A refusal would be right too.
CONTROL=1 gives the page `<meta charset="utf-8">`.
"""

import html
import http.server
import json
import shutil
import subprocess
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, give_up, say, start, verdict

cluster, s3 = start()
site, files = "http://127.0.0.1:9100/", [("scène-1.mov", "the first scene"), ("Köln.mov", "the cathedral")]
thanks, thanked = {"success_action_redirect": site + "thanks"}, threading.Event()
form = s3.generate_presigned_post("reels", "inbox/${filename}", dict(thanks), [thanks])


def page(name, data):
    """Its script stands for the user, who picks the file and sends the form."""
    fields = "".join(f'<input type="hidden" name="{key}" value="{html.escape(value)}">' for key, value in form["fields"].items())
    return "<!doctype html>" + '<meta charset="utf-8">' * CONTROL + f"""
        <form method="post" enctype="multipart/form-data" action="{form["url"]}">{fields}<input type="file" name="file"></form>
        <script>const picked = new DataTransfer(); picked.items.add(new File(["{data}"], {json.dumps(name)}));
        document.forms[0].file.files = picked.files; document.forms[0].submit()</script>"""


class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("content-type", "text/html")
        self.end_headers()
        if self.path.startswith("/thanks"):
            thanked.set()
        elif self.path[1:].isdigit():
            self.wfile.write(page(*files[int(self.path[1:])]).encode())


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9100), Site).serve_forever, daemon=True).start()
saved = {}
for number, (name, data) in enumerate(files):
    thanked.clear()
    browser = subprocess.Popen([shutil.which("chromium") or give_up("no Chromium"), "--headless", "--no-sandbox", "--disable-gpu",
                                "--disable-background-networking", "--remote-debugging-port=0", f"--user-data-dir={cluster.work}/profile-{number}",
                                f"{site}{number}"], env=cluster.env(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if thanked.wait(30):
        saved[name] = data.encode()
    elif browser.poll() is not None or CONTROL:
        give_up("the browser has not sent the form")
    browser.terminate()
    browser.wait()
stored = {it["Key"]: s3.get_object(Bucket="reels", Key=it["Key"])["Body"].read() for it in s3.list_objects_v2(Bucket="reels").get("Contents", [])}
say("confirmed:", list(saved), "; the bucket has", stored)
verdict([f"{name} was confirmed, and no key has its bytes" for name, data in saved.items() if data not in stored.values()]
        + ["a file is stored as the folder inbox/"] * ("inbox/" in stored))
