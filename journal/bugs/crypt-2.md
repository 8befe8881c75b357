# crypt-2: a gateway that has missed `upgrade --finish` stores later uploads in plain

Security. **Open.** An independent test found it in 0.3.0.

**How it shows.** A gateway can't reach a coordinator for 3 s, in which the upgrade to encryption is finished. A `PUT /v1/blobs` that begins there afterwards gets 201, and its content can be read on the disks. That breaks promise 26. By reading, such a gateway also goes on with the old key after `key new`.

**Cause.** A gateway picks the key by its own view of the fleet (client/src/keys.rs), and neither command waits for the gateways. `certify` takes a plain stripe.

**A fix, untried.** Have both commands return only once every session has renewed with the new view, or has ended.

**Test.** [A script](../../tests/regression/security/a-gateway-that-missed-the-finish-saves-in-plain.py), which CI leaves out, since it needs a release from before encryption in `$OLD_SHARDTIDE`.
