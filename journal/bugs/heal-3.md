# heal-3: a node that restarted with a new secret turned good uploads into 400

**Found by** an independent test of the core.

**Trigger.** A node gets a new secret (`secret node`, without `--renew`), and joins with it between its acknowledgement of a stripe and the stripe's certifying. The script holds the gateway's link to the coordinator for 1.4 s. With no stall, 24 such restarts under load did not hit it.

**Seen.** 6 to 8 of 8 uploads get `400 Bad Request`, "only 834 shards acknowledged". The next upload gets 201.

**Cause.** The gateway stops at the first n − f acknowledgements, and checks them by its own view. coordinator/src/uploads.rs, `discard_forgeries`, checks them by the node's present serial, and drops the old secret's. `certify` turns `NoQuorum::TooFew` into `RpcError::Invalid`, which client/src/lib.rs makes `Error::Invalid`.

**Fix.** Too few acknowledgements are a reason to try again, `TooFew`. The gateway refreshes its view, and gets a new quorum. After five such answers about one stripe it says 503.

**Test.** `an_upload_whose_acknowledgements_no_longer_count_gets_new_ones`; `only_a_quorum_of_this_epoch_certifies` has the coordinator's answer. `scripts/repros heal-3` runs the script that first showed it.

**Cost.** A new variant in two replies. An older gateway can't read it, and says 400 as before.
