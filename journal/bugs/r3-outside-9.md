# r3-outside-9: an ID token is taken before it is valid

Security. **Fixed.** An independent test found it in 0.3.0.

**How it showed.** An ID token whose `nbf` is 50 minutes ahead gets a session at once, which RFC 7519 forbids.

**Cause.** The gateway checks `exp` and `iat`, and its library never reads `nbf` (gateway/src/sign_on/issuer.rs).

**Fix.** `check_has_begun` refuses an `nbf` that is over five minutes ahead, as far as `iat` may be, or that is no number.

**Test.** `test_other_issuers_claims_are_taken_once_the_proof_is_valid_and_for_this_client`, and [the script](../../tests/regression/security/an-id-token-is-taken-before-it-is-valid.py).
