# r3-outside-7: some issuers can sign nobody in

Promise. **Fixed.** An independent test found it in 0.3.0. It is also known as r3-outside-8.

**How it showed.** An ID token that gives `updated_at` as text, as Auth0's are reported to, gets "that is no ID token". One that names a second audience, as Zitadel's are reported to, is refused though its `azp` is the client. Both were shown with a stand-in for the issuer.

**Cause.** Every standard claim is parsed strictly, used or not, and the library's default trusts no other audience (gateway/src/sign_on/issuer.rs).

**Fix.** Further audiences are taken if `azp` is the client. The library's two features for lax issuers are on, so a date may be RFC 3339 text, and a flag may be `"true"`. A token that can't be parsed is refused with the parser's reason.

**Left.** Another standard claim of the wrong type is still refused, though it isn't used. The library checks a signature only on claims that it has parsed, so to ignore them would take a verifier of our own.

**Test.** `test_other_issuers_claims_are_taken_once_the_proof_is_valid_and_for_this_client`, and the scripts for [the claim](../../tests/regression/security/a-claim-that-is-never-used-shuts-everybody-out.py) and [the audiences](../../tests/regression/security/an-issuer-that-names-two-audiences-signs-nobody-in.py).
