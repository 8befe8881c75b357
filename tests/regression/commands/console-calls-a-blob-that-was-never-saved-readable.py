#!/usr/bin/env python3
"""One node is frozen. In the console an operator looks up one blob, and a second later another, which was never saved.
What is shown below the second ID must be about that one. Needs Chromium. CONTROL=1 freezes no node."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up
from browser import Browser, CHROMIUM
from command_rig import begin, call, pid, random_file, sh, up, verdict

begin(CHROMIUM)
up()
signal.signal(signal.SIGALRM, lambda *_: give_up("the browser hangs"))
signal.alarm(120)
saved, never = random_file("saved", 1_000_000), random_file("never", 1_000_000)
sh("$SHARDTIDE put saved")
browser = Browser()
time.sleep(1)
frozen = pid("node-3")
CONTROL or os.kill(frozen, signal.SIGSTOP)
try:
    browser.enter("blob-id", saved)
    time.sleep(1)
    browser.enter("blob-id", never)
    time.sleep(7)
    field, shown = browser.js("[document.getElementById('blob-id').value, document.getElementById('blob').innerText]")
finally:
    os.kill(frozen, signal.SIGCONT)
browser.close()
print(f"the field has the ID that was never saved: {field == never}; GET of it: {call('GET', '/v1/blobs/' + never)[0]}\nbelow it: {shown!r}")
is_wrong = "Referenced by" in shown
verdict(is_wrong, "the console vouches for a blob that was never saved" if is_wrong else "it says that there is no such blob")
