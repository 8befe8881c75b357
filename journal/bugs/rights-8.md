# rights-8: behind a load balancer, a token with `--from` works from any network

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** HAProxy stands inside the studio's network, and adds no `X-Forwarded-For`, which is its default. The gateway has `--trusted-proxies`. A token that is limited to that network then reads a master from outside it. `reads` shows the proxy's address, or any that the client has put into that header.

**Cause.** `client_address` (gateway/src/proxies.rs) takes a trusted proxy that names nobody for the client. The manual's set-up doesn't add the header.

**A fix, untried.** Let a request from a trusted proxy match no `--from` unless it has the header, and add `option forwardfor` to the manual's set-up.

**Test.** [A script](../../tests/regression/security/behind-the-manuals-balancer-a-token-works-from-any-network.py), which CI leaves out, since it needs HAProxy.
