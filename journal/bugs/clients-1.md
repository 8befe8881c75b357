# clients-1: a paused gateway carried out requests that had been retried elsewhere

**Found by** an independent test of the clients.

**How it showed.** One of two gateways behind HAProxy was paused for a minute. boto3 and the commands succeeded through the other, and went on to put masters. The gateway woke, read what lay in its sockets, and replaced or deleted those masters.

**Cause.** The idempotency key was drawn when the request was read. Nothing said how old the request was, or tied it to its retry.

**Fix.** Rule 9, in one place that every edit passes ([`Guard`](../../crates/coordinator/src/idempotency.rs)). Every `Edit` has to say what it is about. The ledger notes when each such thing was last edited, also by an edit that was
refused or changed nothing, and refuses an edit that has been on its way since before that. "Since" comes from three places:

- A command fetches the ledger's time first, in a transaction, and sends it. So its retry may be another process's, and no timing matters.
- A gateway asks for the ledger's time four times a second, and notes it at a request's last byte. For 8 s an edit that was overtaken begins again. After that, that byte's time stands.
  So it does for all that was read before a pause of over 2 s or in the 3 s after it, for a connection that waited to be accepted, and for a body that stalled, whose rest may come from buffers. A pause shows on the gateway's clock, or as a leap of the ledger's.
- AWS's SDKs send one ID with every try. The ledger notes the call's outcome under that, the token, the operation, the names, the bytes' ID and their metadata, and gives it to any other try. No refusal is given again:
  a try is decided anew, unless one with a higher number has been. A later try's stripes still replace a copy that has been lost since.

Other designs that were weighed:

- *Closing what waited during a pause* would refuse requests that undo nothing. Dating them from before the pause refuses only those that would.
- *Being strict every time* starves a far writer of a busy key. So from its third beginning an edit may pass those of the next 0.1 s, doubling up to 3.2 s. That is a hole only if that very call is held up,
  its gateway gives no answer, and a client with no ID has retried and written again within that time.
- An operator's request begins again as any edit does. At first it began once, with those 3.2 s at once, and so could pass its own retry (`operators_requests_that_overtake_each_other_begin_again`, `an_edit_passes_others_only_after_it_has_been_overtaken_twice_and_gives_up_in_the_end`).
- Holds don't overtake holds, nor drops drops, so uploads of the same bytes never refuse each other.

**Out of any server's reach** is a request with no ID and no time that is held up before the gateway's machine has a byte of it. It is then byte for byte what a new request would be, and a new one must be carried out.
That leaves plain HTTP and presigned URLs, and [a little](detour-3.md#what-no-server-can-tell) for S3 clients with no ID.

**Test.** `writers_that_retry_are_linearizable_by_their_calls` (boto3, under a pause, a cut and lost answers), `a_command_that_was_given_up_undoes_nothing_wherever_it_was_held_up`, `a_gateway_that_was_paused_undoes_nothing_with_what_waited_in_its_sockets`, and `Tries` in tests/s3/test_order.py.

**Cost.** Each edit reads and writes up to three more rows of `idempotency_keys`, which are kept for an hour. Each edit of a command takes one more request and transaction. A request that takes over 8 s from its last byte gets 503 if its key was written meanwhile. A new call, route, error, and variant in `Idempotent`; no migration.

**An independent check** of the first fix found four ways round it.

- A body that was read over 3 s after the pause, because the ledger was slow, made its request pass for new. Now bytes count only while the request is still recent (`nor_with_a_body_that_it_reads_long_after_it_has_woken`).
- A copy whose retry had been refused for its source was carried out later, once the source had changed. Now a copy is overtaken by an edit of its source too, and an SDK's retry that is refused so still reaches the ledger
  (`test_a_copy_whose_source_has_changed_between_its_tries_is_as_its_client_was_told`).
- After a cut between the balancer and a gateway, the kernel delivered first tries of clients that send no ID. Now a request whose signature is over 8 s old passes no edit that was signed later. That compares
  clients' clocks with each other, so one that is slow keeps its own order (`test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock`). An SDK's tries of a part now count as one too.
- An advance with no `from` began a second change. Now it is refused if it may have been held up (`nor_does_it_begin_a_change_that_was_asked_for_with_no_epoch`).

A request that waited in the kernel's queue of a gateway that could take no more connections was found by reading (`nor_does_one_that_could_take_no_connection_for_a_while`).

That check also found that two pauses with a moment between them hid the first, and that leaving a coordinator which had lost the ledger passed for a pause, so that a key's only writer got 503s for 3 s.
Waking now takes 3 s of running, and a stamp says how old it is. Both have tests in [order.rs](../../crates/client/src/order.rs).

**A second check** attacked the rule about signatures. A long upload that was signed before a held-up delete, and ended after it, lowered the noted date, and the delete destroyed it. A note now has the time of the commit
by the client's clock, and never goes back (`test_nor_after_an_upload_that_was_signed_before_it_and_has_ended_since`). A slow clock got needless 503s, so the rule now spares calls with an ID, and a copy's source
(`test_a_slow_clock_costs_no_sdks_call_and_no_copy_of_a_new_source`). That rule has since been [replaced](detour-3.md) by one that compares no two clocks.

What a gateway has heard of the ledger's time is a little older than a request, so an upload that stalled was overtaken by its writer's own last edit. Such a request now has a second's leeway.

**By reading,** the ledger's clock stood still for up to 10 s after PostgreSQL's had stepped back, and no edit of that time counted as later than any. It stood because the time was taken before the wait for the lock, and so could be
older than the last. Now it is taken after that, and the ledger's clock goes on from any time (`nor_does_it_when_the_servers_clock_steps_back_or_coordinators_wait_for_the_lock`).
