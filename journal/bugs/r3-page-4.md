# r3-page-4: the editors' page doesn't follow a change of rights

Promise. **Open.** An independent test found it in 0.3.0.

**How it shows.** A signed-in person is moved to another project. The page keeps the old buttons, and gives errors in S3's words. After a sign-in in another tab, it lists only the old project, and says falsely that the token can only read the new one.

**Cause.** Only `enter()` in main.js reads the rights.

**A fix, untried.** Read them again after a refusal, and say that they have changed.

**Test.** None. It was seen by hand, in Chromium.
