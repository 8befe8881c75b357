# tokens-9: a bare gateway took tokens over plain HTTP

**Found by** an independent test of tokens.

**How it showed.** With only its required flags it listened on every address, and gave an admin's S3 secret in the clear.

**Cause.** Only `--require-tls` prevented that, and it is off unless given.

**Fix.** With no certificate and no `--allow-plain-http`, a gateway answers every caller but a loopback one with 403, before it looks at a token, and says why. That covers the pages and `/readyz`, so no editor is asked for a token and no balancer sends one. Only `/healthz` is open.

Refusing to start would also stop a gateway behind a proxy on its own machine. `--require-tls` still does that, and so also keeps a client that is pointed at `http://` from sending its token once.

**Test.** `a_bare_gateway_takes_tokens_in_the_clear_only_from_a_loopback_address`.

**Cost.** A gateway that was started by hand, and serves other machines in the clear, needs the flag before its upgrade. Release 0.2.0 takes it too.
