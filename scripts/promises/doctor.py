"""Changes one event of a true record at a time, to show that each check can fail."""

from . import judge
from .judge import succeeded


def forgeries(events):
    """Each is a check, a test for the event to change, and the change."""
    gentle = {id(event) for event in judge.in_gentle_acts(events)}
    first_etags = {key: writes[0]["etag"] for key, writes in judge.grouped(judge.of(events, "name-write"), "key").items()}
    read_back = max(judge.of(events, "read-back"), key=lambda event: len(event["blobs"]))
    last_setting = [event for event in judge.of(events, "setting") if event["key"] == "rate" and succeeded(event)][-1]

    def good(op, also=lambda event: True):
        return lambda event: event["op"] == op and succeeded(event) and also(event)

    def any_of(op):
        return lambda event: event["op"] == op

    download = good("read", lambda e: e["method"] == "GET" and e["got"][0] and not e.get("race"))
    gentle_put = good("put", lambda e: id(e) in gentle)
    raced_name_read = good("name-read", lambda e: id(e) in gentle and judge.lost_a_race(e, events))
    overwritten = good("name-list", lambda e: e["etags"] and e["etags"] != [first_etags[e["key"]]])

    def sourceless(event):
        return event["op"] == "copy" and all(e["t0"] > event["t1"] for e in judge.of(events, "keep") if e["blob"] == event["blob"])

    def counted(event):
        return event["op"] == "margin" and event["healed"] < 1 and event["margin"] < event["f"] and not event["granted"]

    return [
        (judge.right_bytes, download, lambda e: {"got": [e["got"][0], "0" * 24]}),
        (judge.right_bytes, good("name-read"), lambda e: {"got": [e["got"][0] - 1, e["got"][1]]}),
        (judge.never_denied, download, lambda e: {"status": 404}),
        (judge.still_readable, lambda e: download(e) and read_back["t0"] < e["t0"] < read_back["t1"], lambda e: {"status": 503}),
        (judge.saved_only_with_a_quorum, any_of("begin"), lambda e: {"f": e["f"] - 1}),
        (judge.saved_only_with_a_quorum, good("put"), lambda e: {"id": "0" * 64}),
        (judge.nothing_lost_is_certified, any_of("lost-parts"), lambda e: {"verdict": 201}),
        (judge.nothing_lost_is_certified, any_of("lost-parts"), lambda e: {"listed": [1, 2, 3]}),
        (judge.nothing_lost_is_certified, any_of("lost-copy"), lambda e: {"status": 200}),
        (judge.nothing_lost_is_certified, any_of("parts-away"), lambda e: {"status": 409}),
        (judge.nothing_lost_is_certified, any_of("outlasted"), lambda e: {"status": 201, "margins": [-1, -1]}),
        (judge.the_margin_counts_every_loss, any_of("lost-shards"), lambda e: {"margin": e["f"]}),
        (judge.nodes_can_fail_is_true, any_of("spared"), lambda e: {"lost": e["f"] + 1}),
        (judge.a_lost_index_costs_no_space, any_of("space"), lambda e: {"grown": e["others_grown"] + e["before"] // 10}),
        (judge.heavy_racks_are_warned_of, any_of("racks"), lambda e: {"warned": not e["warned"]}),
        (judge.a_restored_ledger_refuses, any_of("edit"), lambda e: {"status": 200, "doomed": True}),
        (judge.a_restored_ledger_deletes_nothing, any_of("returned-first"), lambda e: {"after": [held - 1 for held in e["before"]]}),
        (judge.the_unhealed_count_against_f, counted, lambda e: {"margin": e["f"]}),
        (judge.the_unhealed_count_against_f, counted, lambda e: {"granted": True}),
        (judge.an_unvouched_ledger_is_not_advanced, any_of("advance"), lambda e: {"status": 200}),
        (judge.gateways_keep_their_ports, any_of("ports"), lambda e: {"after": e["after"][::-1]}),
        (judge.repair_keeps_to_its_rate, any_of("meter"), lambda e: {"readings": [[0, 0, 0], [10, 10, 13 * e["rate"] + judge.BATCHES_BYTES]]}),
        (judge.retirements_outlast_a_rebuild, any_of("rebuilt"), lambda e: {"retired": {"node-0": "active"}}),
        (judge.certificates_verify, any_of("verify"), lambda e: {"code": 1 - e["code"]}),
        (judge.nothing_invented, any_of("ghost"), lambda e: {"status": 200}),
        (judge.revoked_tokens_fail, any_of("revoked"), lambda e: {"status": 200}),
        (judge.only_retryable_errors, good("put"), lambda e: {"status": 500}),
        (judge.only_retryable_errors, any_of("nonsense"), lambda e: {"status": 500}),
        (judge.changes_refuse_nothing, any_of("nonsense"), lambda e: {"status": 503}),
        (judge.names_are_linearizable, overwritten, lambda e: {"etags": [first_etags[e["key"]]]}),
        (judge.names_are_linearizable, good("name-list", lambda e: e["key"].startswith("pages-") and e["etags"]), lambda e: {"etags": []}),
        (judge.only_unkept_blobs_go, good("standing", lambda e: len(e["keepers"]) > 2), lambda e: {"status": 410}),
        (judge.only_unkept_blobs_go, sourceless, lambda e: {"status": 200}),
        (judge.ranges_are_readable, any_of("ranges-back"), lambda e: {"wanted": [[e["wanted"][0][0], [0, 0]]]}),
        (judge.orders_take_effect_once, lambda e: e is last_setting, lambda e: {"value": 1}),
        (judge.silence_keeps_nobody_out, good("put", lambda e: e.get("beside_silence")), lambda e: {"status": 503}),
        (judge.transfers_resume, good("parts"), lambda e: {"listed": e["listed"][1:]}),
        (judge.transfers_resume, any_of("cli-get"), lambda e: {"got": "0" * 24}),
        (judge.changes_refuse_nothing, gentle_put, lambda e: {"status": 503}),
        (judge.changes_refuse_nothing, raced_name_read, lambda e: {"status": 503}),
        (judge.stalls_are_bounded, gentle_put, lambda e: {"slow": -judge.STALL_SECONDS}),
        (judge.changes_keep_their_bound, lambda e: e["op"] == "change" and e["bound"], lambda e: {"t1": e["t0"] + e["bound"] + 1}),
        (judge.no_process_dies, any_of("act"), lambda e: {"ended": ["node-0"]}),
        (judge.no_process_dies, any_of("full"), lambda e: {"ended": ["node-0"]}),
        (judge.the_run_ends, any_of("begin"), lambda e: {"op": "broke-off"}),
    ]


def report(events):
    all_caught = True
    for check, wanted, change in forgeries(events):
        victim = next(filter(wanted, events))
        doctored = [event | change(event) if event is victim else event for event in events]
        caught = len(list(check(doctored))) > len(list(check(events)))
        print(f"{'caught' if caught else 'MISSED'} {check.__name__}: {victim['op']} with {str(change(victim))[:70]}")
        all_caught &= caught
    return all_caught
