# cli-5: behind nginx, a fixity report that was cut short ended with exit 0

**Found by** an independent test of the command line.

**Seen.** It had 813 of 8,000 objects.

**Cause.** The only sign of a cut was a missing last chunk, and HTTP/1.0 has none.

**Fix.** The command asks page by page, in JSON, and so gains `--json`. In HTTP/1.0 a report of one page has its length, and a longer one is refused with the ways round. The repro's `curl --http1.0` no longer gets a report to cut, so [a patch](../patches/cli-5.patch) has it accept the refusal.

**Test.** `a_long_report_is_never_sent_so_that_a_cut_could_pass_for_its_end`.

**Cost.** `curl` behind nginx needs `proxy_http_version 1.1` for over 1,000 objects. `fixity` needs a gateway of this version.
