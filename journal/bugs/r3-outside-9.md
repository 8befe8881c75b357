# r3-outside-9: an ID token is taken before it is valid

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** An ID token whose `nbf` is 50 minutes ahead gets a session at once, which RFC 7519 forbids.

**Cause.** The gateway checks `exp` and `iat`, and its library never reads `nbf` (gateway/src/sign_on/issuer.rs).

**A fix, untried.** Check it, allowing `MOST_SKEW`.

**Test.** [A script](../../tests/regression/security/an-id-token-is-taken-before-it-is-valid.py), which is expected to show it.
