# The leads that the tests of access and of the network left

All but the fixed ones are judged by reading.

| lead | what became of it |
| --- | --- |
| tokens and revocations outgrow a view | fixed with [access-1](access-1.md) |
| large signed chunks keep their memory | fixed, as [access-11](access-11.md) |
| a new machine with the join secret doesn't end its name's secret | fixed, as [admin-7](admin-7.md) |
| a malformed line of `.pgpass` is logged | fixed with [access-10](access-10.md). Not tested |
| `/v1/access-key` lacks `no-store` | the HTTP API's answers have it, since [cli-4](cli-4.md) |
| a frozen coordinator keeps the lock on a Unix socket | [net-4](net-4.md)'s fix also ends a session that waits to write. Only a wait to read is tested |
| a name's first address is silent | fixed with [net-2](net-2.md) |
| a start goes to a deposed primary | fixed with [rebuild-1](rebuild-1.md) |
| 1,000 commands at once hide the next from the log, and so does `rm --all` of over 1,000 blobs | left. That is the documented rate limit, and the log says how many lines it has dropped |
| a shared cache may serve a presigned link's answer after its end | left. S3 does the same, and the object's own `Cache-Control` decides |
| in a database that isn't UTF-8, an admin's odd name for a token fails a whole transaction | fixed, as [latin1](latin1.md) |
| `verify` takes an old key's word for stripes and quorums | fixed, as [old-key](old-key.md) |
| `/readyz` ignores that every connection is taken | fixed, as [seats](seats.md) |
| a pooler in transaction mode loses the sessions' settings | left, and not run. The documents describe none |
| a password with an unencoded `&sslmode=` in it, given as `?password=`, is quoted in an error | fixed, as [access-12](access-12.md) |
| a round of marks tries no node twice; a 503 can come after 18 s and not 15; a coordinator on a bad link takes the lock again and again | left, and not run. Each takes a fault, and gives only a 503 or a wait |
