# public-19: the commands ignore a site's proxy

**Fixed. Found by** an independent test.

**How it showed.** With `HTTPS_PROXY` set, curl reached the gateway, and every command reported an outage.

**Fix.** An `https` endpoint is reached as the environment says. Plain HTTP still goes directly, since a proxy would see the token, and so does an endpoint on the same machine. A failure to connect says which of the two applies.

**Cost.** Somebody who has the variable set, and gateways that the proxy can't reach, must name them in `NO_PROXY`.

**Test.** `the_sites_proxy_gets_a_tunnel_to_https_and_nothing_of_plain_http`.
