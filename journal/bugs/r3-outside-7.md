# r3-outside-7: some issuers can sign nobody in

Promise. **Open.** An independent test found it in 0.3.0. It is also known as r3-outside-8.

**How it shows.** An ID token that gives `updated_at` as text, as Auth0's are reported to, gets "that is no ID token". One that names a second audience, as Zitadel's are reported to, is refused though its `azp` is the client. Both were shown with a stand-in for the issuer.

**Cause.** Every standard claim is parsed strictly, used or not, and the library's default trusts no other audience (gateway/src/sign_on/issuer.rs).

**A fix, untried.** Be strict only about the claims that are used. Take further audiences if `azp` is the client.

**Test.** [A script](../../tests/regression/security/a-claim-that-is-never-used-shuts-everybody-out.py), which is expected to show it. [Another](../../tests/regression/security/an-issuer-that-names-two-audiences-signs-nobody-in.py), which is expected to show it.
