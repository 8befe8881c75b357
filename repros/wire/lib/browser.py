"""Chromium, signed in to the console."""
from common import *

CHROMIUM = os.environ.get("CHROMIUM", "chromium")


class Browser:
    def __init__(self):
        (theirs_in, self.to), (answers, theirs_out) = os.pipe(), os.pipe()
        line = (f'exec "$0" --headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir=profile '
                f'--remote-debugging-pipe about:blank 3<&0 4>&1 </dev/null >/dev/null 2>&1')
        self.process = subprocess.Popen(["sh", "-c", line, CHROMIUM], stdin=theirs_in, stdout=theirs_out,
                                        env={**os.environ, "HOME": os.getcwd()})
        CHILDREN.append(self.process)
        os.close(theirs_in), os.close(theirs_out)
        self.answers, self.unread, self.count, self.session = answers, b"", 0, {}
        tab = self.call("Target.createTarget", url=os.environ["SHARDTIDE_ENDPOINT"] + "/console/")
        self.session = self.call("Target.attachToTarget", targetId=tab["targetId"], flatten=True)
        wait_for(lambda: self.js("document.readyState == 'complete' && !!document.getElementById('token')"), "the console")
        self.enter("token", os.environ["SHARDTIDE_TOKEN"])

    def call(self, method, **params):
        self.count += 1
        os.write(self.to, json.dumps({"id": self.count, "method": method, "params": params, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += os.read(self.answers, 65536) or cannot("the browser has gone")
            message, self.unread = self.unread.split(b"\0", 1)
            if json.loads(message).get("id") == self.count:
                return json.loads(message).get("result", {})

    def js(self, code):
        return self.call("Runtime.evaluate", expression=code, awaitPromise=True, returnByValue=True).get("result", {}).get("value")

    def enter(self, field, text):
        self.js(f"{{ const it = document.getElementById('{field}'); it.value = '{text}'; it.form.requestSubmit() }}")

    def close(self):
        self.session = {}
        self.call("Browser.close")
        self.process.wait(30)
