# limits-2: ZIPs of a large folder take a gateway far past its `--memory`

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** With `--memory 500MB`, 32 ZIPs of a folder of 49,000 frames took a gateway from 49 MB to 761 MB, where promise 16 allows 573.

**Cause.** No pool is charged for a ZIP's list of entries, or for its directory, which grow to about 30 MB (gateway/src/folder_zip.rs).

**A fix, untried.** Take a permit for both as the list is read, and answer 503 if there is none.

**Test.** [A script](../../tests/regression/overload/zips-take-a-gateway-far-past-its-memory.py), which CI leaves out, since it is heavy, and takes over a minute.
