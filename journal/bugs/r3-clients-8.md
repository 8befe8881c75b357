# r3-clients-8: behind nginx, a ZIP that is cut short arrives as a finished download

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** A gateway stops while it sends a ZIP through nginx on its defaults. `curl -f` exits with 0, with 28 MB of 160. The file doesn't open. Promise 4 has such a download end short of its length.

**Cause.** A ZIP is sent with no `Content-Length`, and nginx asks in HTTP/1.0, where the end of the connection ends the body.

**A fix, untried.** Work the length out beforehand, from the entries' names and sizes.

**Test.** [A script](../../tests/regression/commands/behind-nginx-a-cut-zip-passes-for-whole.py), which is expected to show it.
