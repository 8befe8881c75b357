# Buckets by host name

0.1 ignored `Host`. The JavaScript SDK v3, given `http://localhost:7401` and its defaults, sends a put of `masters/ep1.mov` into the bucket
`proxies` as `PUT /masters/ep1.mov` to `proxies.localhost`. The signature was valid, so the gateway overwrote `ep1.mov` in the bucket `masters`,
and answered 200. Our tests had only used IP addresses, for which boto3 and rclone put the bucket in the path.

What to do with a host that is under no known domain was the decision:

| | what goes wrong |
| --- | --- |
| take it as path-style | the fault above, for anybody who forgets the flag |
| take the whole host as a bucket, as S3 and `s3s` do | a path-style request to a load balancer gets `NoSuchBucket`, which names no cure |
| see whether its first label is a bucket | making a bucket called `s3` changes where other requests go |
| **refuse it, and name the flag** | path-style by a DNS name needs the flag too |

An IP address, or a name with no dot, can't hold a bucket, so those need no flag. That covers `localhost` and a container's name.

Letting the longest domain win was the first plan for nested domains. But with `s3.org` and `eu.s3.org`, a request for the bucket `eu` would
be read as path-style, which is the same fault. So a gateway refuses to start with them.

## The rules in release 0.2

| the request's `Host` | the bucket is |
| --- | --- |
| an IP address, a name with no dot, or a domain itself | the first part of the path |
| `BUCKET.` and a domain | `BUCKET`, which may have dots |
| any other | unknown, so the answer is 400 `InvalidRequest`, and names the flag |

The default domain is `localhost`. Ports, case and a final dot are ignored. Every name under a domain is taken for a bucket, so keep
machines' names out of it; one domain may not lie under another. A proxy must pass `Host` on unchanged, since it is signed. Gateways speak
HTTP/1.1, and refuse a request with no `Host`, with two, or with an absolute target that names another bucket.
