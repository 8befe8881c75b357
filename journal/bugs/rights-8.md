# rights-8: behind a load balancer, a token with `--from` works from any network

Security. **Fixed.** An independent test found it in 0.3.0.

**How it showed.** HAProxy stands inside the studio's network, and adds no `X-Forwarded-For`, which is its default. The gateway has `--trusted-proxies`. A token that is limited to that network then reads a master from outside it. `reads` shows the proxy's address, or any that the client has put into that header.

**Cause.** `client_address` (gateway/src/proxies.rs) takes a trusted proxy that names nobody for the client. The manual's set-up doesn't add the header.

**Fix.** A request from a trusted proxy that has no `X-Forwarded-For` has no address, and so is in no network. The manual's set-up has `option forwardfor`. An admin who leaves that out now finds that the studio's own editors are refused, where everybody used to get in.

**Left.** A gateway can't tell a header that the proxy has added from one that it has passed on, so behind a proxy that adds none a client can still name its own address. Nor can it tell a proxy that it hasn't been told to trust from a client.
To refuse the header from such a peer was considered: any client could then erase its address from `reads`.

**Cost.** `reads`, `events` and the access log have no address for such a request, where they had the proxy's.

**Test.** `test_a_trusted_proxy_that_names_nobody_is_in_no_network`, and `only_a_trusted_proxy_can_name_another_address`, one of whose rows had asserted the bug. [The script](../../tests/regression/security/behind-the-manuals-balancer-a-token-works-from-any-network.py) needs HAProxy.
