# r3-outside-6: AWS's SDK for JavaScript can't trade an ID token

Promise. **Fixed.** An independent test found it in 0.3.0.

**How it showed.** With the address that [the manual](../../docs/sign-on.md) gives for STS, the SDK posts to `/sts/`, and gets 404. It reports an error in parsing XML.

**Cause.** Only `/sts` is routed (gateway/src/lib.rs).

**Fix.** Both paths are routed. The tests send the request that the SDK sends, and don't run the SDK itself.

**Test.** `test_sts_is_served_with_a_trailing_slash_too`, and [the script](../../tests/regression/security/the-javascript-sdk-cannot-trade-an-id-token.py).
