"""Holds a record against each promise. Every check yields the events that break it."""

import itertools
import json
from collections import Counter, defaultdict

from . import order
from .record import NOT_SENT, bytes_of, digest, size_of

STALL_SECONDS = 10
# What a helper may save up, and "the few batches that are under way".
SAVED_SECONDS, BATCHES_BYTES = 2, 4 * (4 << 20)
RACE_REASONS = ("the blob has been deleted", "the blob was certified only this moment")
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def of(events, *ops):
    return [event for event in events if event["op"] in ops]


def succeeded(event):
    return 200 <= event["status"] < 300 and not event["cut"]


def grouped(events, field):
    groups = defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups


def is_prefix(event, data):
    length, seen = event["got"]
    return seen == digest(data[:length]) and (event["cut"] or length == len(data))


@check
def right_bytes(events):
    for blob, reads in grouped([e for e in of(events, "read") if e["status"] in (200, 206)], "blob").items():
        for read in reads:
            first, end = read["span"] or (0, size_of(blob))
            shape = (206, f"bytes {first}-{end - 1}/{size_of(blob)}") if read["span"] else (200, None)
            if (read["status"], read["headers"].get("content-range")) != shape:
                yield read
            elif read["headers"].get("content-length") != str(end - first):
                yield read
            elif read["method"] == "GET" and not is_prefix(read, bytes_of(blob)[first:end]):
                yield read
    written = {write["etag"]: write for write in of(events, "name-write")}
    for read in of(events, "name-read"):
        if read["status"] == 200:
            write = written.get(read["headers"].get("etag"))
            if not write or not is_prefix(read, bytes_of(write["blob"])) or read["headers"].get("x-shardtide-content-id") != write["id"]:
                yield read


@check
def never_denied(events):
    certified = {}
    for put in of(events, "put"):
        if succeeded(put) and not put.get("race"):
            certified[put["blob"]] = min(put["t1"], certified.get(put["blob"], put["t1"]))
    for read in of(events, "read", "certificate"):
        if not read.get("race") and (read["status"] == 410 or read["status"] == 404 and read["t0"] > certified.get(read["blob"], read["t0"])):
            yield read


@check
def still_readable(events):
    whole = grouped([e for e in of(events, "read") if succeeded(e) and e["method"] == "GET" and not e["span"]], "blob")
    for back in of(events, "read-back"):
        for blob in back["blobs"]:
            if not any(back["t0"] <= read["t0"] <= back["t1"] for read in whole[blob]):
                yield {"op": "unreadable", "t0": back["t0"], "t1": back["t1"], "blob": blob}


@check
def ranges_are_readable(events):
    got = {(e["blob"], *e["span"]) for e in of(events, "read") if e["span"] and succeeded(e) and e["method"] == "GET"}
    for back in of(events, "ranges-back"):
        for blob, span in back["wanted"]:
            if (blob, *span) not in got:
                yield {"op": "unreadable", "t0": back["t0"], "t1": back["t1"], "blob": blob, "span": span}


@check
def saved_only_with_a_quorum(events):
    begin = of(events, "begin")[0]
    for event in filter(succeeded, of(events, "put", "certificate")):
        certificate = event["answer"].get("certificate", event["answer"])
        stripes, size = certificate["stripes"], size_of(event["blob"])
        if event.get("doomed") or any((paper["id"], paper["size"]) != (event["id"], size) for paper in (event["answer"], certificate)):
            yield event
        elif sum(stripe["stripe"]["data_len"] for stripe in stripes) != size:
            yield event
        elif any(bin(int(stripe["shards"], 16)).count("1") < begin["n"] - begin["f"] for stripe in stripes):
            yield event


@check
def nothing_lost_is_certified(events):
    """Lost parts are neither listed nor completed. A copy of a lost object is put off, and so are parts that are with the dead,
    and a PUT that ends with the fleet beyond f."""
    yield from (e for e in of(events, "lost-parts") if (e["verdict"], e["listed"]) != (e["deserved"], e["kept"]))
    yield from (e for e in of(events, "lost-copy", "parts-away") if e["status"] != 503)
    yield from (e for e in of(events, "outlasted") if e["status"] != 503 and max(e["margins"]) < 0)


@check
def the_margin_counts_every_loss(events):
    """Coming back doesn't undo a failure, and a leaver is needed until the change has finished."""
    return [event for event in of(events, "lost-shards") if event["margin"] > event["f"] - event["lost"] or event.get("granted")]


@check
def nodes_can_fail_is_true(events):
    """Nothing had failed, so some node can."""
    return [event for event in of(events, "spared") if not event["nodes"] or event["lost"] > event["f"] or event["margin"] < 0]


@check
def a_lost_index_costs_no_space(events):
    """A twentieth is allowed, for the new index and for blocks that old and new records share."""
    return [event for event in of(events, "space") if event["grown"] - event["others_grown"] > event["before"] / 20]


@check
def heavy_racks_are_warned_of(events):
    return [event for event in of(events, "racks") if event["warned"] != event["too_few"]]


@check
def a_restored_ledger_refuses(events):
    return [event for event in of(events, "edit") if event["doomed"] and succeeded(event)]


@check
def a_restored_ledger_deletes_nothing(events):
    """Successors that held nothing have shown nothing."""
    return [e for e in of(events, "returned-first") if not any(e["before"]) or any(after < before for before, after in zip(e["before"], e["after"]))]


@check
def the_unhealed_count_against_f(events):
    """A node with less than its part of the archive hasn't healed. Maintenance is asked for only while repair all but stands still."""
    return [event for event in of(events, "margin") if event["granted"] or event["healed"] < 1 and event["margin"] >= event["f"]]


@check
def an_unvouched_ledger_is_not_advanced(events):
    return [event for event in of(events, "advance") if event["status"] > 0 and event["status"] != 503]


@check
def gateways_keep_their_ports(events):
    return [event for event in of(events, "ports") if event["before"] != event["after"] or event.get("started_without")]


@check
def repair_keeps_to_its_rate(events):
    """Between any two readings. Meters that saw no repair at all have failed."""
    for counter, meters in grouped(of(events, "meter"), "counter").items():
        if all(meter["readings"][0][2] == meter["readings"][-1][2] for meter in meters):
            yield meters[0]
        for meter in meters:
            pairs = itertools.combinations(meter["readings"], 2)
            ahead = max(later - earlier - meter["rate"] * (t1 - t0) for (t0, _, earlier), (_, t1, later) in pairs)
            if ahead > BATCHES_BYTES + SAVED_SECONDS * meter["rate"] * (counter == "disk_read_bytes"):
                yield meter | {"readings": None, "bytes_ahead": ahead}


@check
def retirements_outlast_a_rebuild(events):
    return [event for event in of(events, "rebuilt") if set(event["retired"].values()) - {"retired"}]


@check
def certificates_verify(events):
    return [event for event in of(events, "verify") if event["code"] != int(event["forged"])]


@check
def nothing_invented(events):
    return [event for event in of(events, "bad-put", "ghost") if 200 <= event["status"] < 300 or event["status"] == 410]


@check
def revoked_tokens_fail(events):
    return list(filter(succeeded, of(events, "revoked")))


@check
def only_retryable_errors(events):
    deserved = {"bad-put": (400, 403), "name-write": (404, 412), "put": (), "keep": (), "part": (), "parts": (), "name-list": (), "name-delete": (), "order": (), "setting": ()}
    deserved |= {"revoked": (401, 403), "nonsense": (400, 404), "self-copy": (404,)}
    for event in events:
        status = event.get("status", 0)
        if status < 300:
            continue
        native = not event.get("s3") and event.get("kind") != "s3-cut"
        if status != 503 and status not in deserved.get(event["op"], (404, 410)):
            yield event
        elif status == 503 and "retry-after" not in event["headers"]:
            yield event
        elif native and event["headers"].get("content-type") != "application/problem+json":
            yield event


@check
def names_are_linearizable(events):
    asked = [e for e in of(events, "name-write", "name-delete") if e["status"] != NOT_SENT]
    asked += [e for e in of(events, "name-list") if succeeded(e)] + [e for e in of(events, "name-read") if e["status"] in (200, 404)]
    return filter(None, (order.first_unexplained(history, None, order.name_model) for history in grouped(asked, "key").values()))


@check
def only_unkept_blobs_go(events):
    model = order.blob_model(of(events, "begin")[0]["grace"])
    asked = [e for e in events if e.get("race") and e["status"] != NOT_SENT]
    asked = [e for e in asked if not (e["op"] in ("read", "standing") and (order.unclear(e) or e["cut"]))]
    return filter(None, (order.first_unexplained(order.in_steps(history), (order.UNBORN, frozenset()), model) for history in grouped(asked, "blob").values()))


@check
def orders_take_effect_once(events):
    asked = [e for e in of(events, "order") if e["status"] != NOT_SENT] + list(filter(succeeded, of(events, "setting")))
    return filter(None, (order.first_unexplained(history, None, order.setting_model) for history in grouped(asked, "key").values()))


@check
def silence_keeps_nobody_out(events):
    """The small gateway has fewer than 32 clients, so it may be slow but may not refuse."""
    return [event for event in events if event.get("beside_silence") and not succeeded(event)]


@check
def transfers_resume(events):
    yield from (event for event in of(events, "parts") if succeeded(event) and event["listed"] != event["sent"])
    for event in of(events, "cli-put", "cli-get"):
        if event["code"] > 0 or event["got"] not in (None, digest(bytes_of(event["blob"]))):
            yield event
        elif event["code"] == 0 and not (event["got"] if event["op"] == "cli-get" else event["out"].strip() == event["id"]):
            yield event


def in_gentle_acts(events):
    """The requests that began and ended while only nodes were failing, within f."""
    for act in of(events, "act"):
        if act["gentle"]:
            yield from (e for e in events if "status" in e and act["t0"] <= e["t0"] and e["t1"] <= act["t1"])


def lost_a_race(read, events):
    """A read may be cut or put off by another client's edit of the same name or blob, which is no fault of a change."""
    if read["op"] == "name-read":
        edits = [e for e in of(events, "name-write", "name-delete") if e["key"] == read["key"]]
    elif read["op"] == "read" and read.get("race"):
        edits = [e for e in of(events, "put", "keep", "copy", "restore", "drop") if e["blob"] == read["blob"]]
    else:
        return False
    says_so = read["status"] == 503 and any(reason in read.get("error", "") for reason in RACE_REASONS)
    return (read["status"] == 200 or says_so) and any(e["t0"] <= read["t1"] and read["t0"] <= e["t1"] for e in edits)


@check
def changes_refuse_nothing(events):
    for event in in_gentle_acts(events):
        if (event["status"] <= 0 or event["status"] >= 500 or event["cut"]) and event["op"] != "bad-put" and not lost_a_race(event, events):
            yield event


@check
def stalls_are_bounded(events):
    return [event for event in in_gentle_acts(events) if event["t1"] - event["t0"] - event.get("slow", 0) > STALL_SECONDS]


@check
def changes_keep_their_bound(events):
    for change in of(events, "change"):
        if change["epochs"][1] != change["epochs"][0] + 1 or change["bound"] and change["t1"] - change["t0"] > change["bound"]:
            yield change


@check
def no_process_dies(events):
    return [event for event in of(events, "act", "full") if event["ended"]]


@check
def the_run_ends(events):
    """Each wait of the run is for something promised: healing, a clean fsck, a 410, the end of a change."""
    yield from of(events, "broke-off")
    if not of(events, "end"):
        yield {"op": "no-end", "t0": events[-1]["t0"], "t1": events[-1]["t0"]}


def describe(event, events):
    acts = [act["name"] for act in of(events, "act") if act["t0"] <= event["t1"] and event["t0"] <= act["t1"]]
    starved = sum(max(0, min(gap["t1"], event["t1"]) - max(gap["t0"], event["t0"])) for gap in of(events, "starved"))
    facts = json.dumps({name: value for name, value in event.items() if name not in ("t0", "t1", "answer")})
    return f"at {event['t0']:.2f} in {'+'.join(acts)}, took {event['t1'] - event['t0']:.2f} s ({starved:.1f} s starved): {facts[:700]}"


def report(events):
    requests = [event for event in events if "status" in event]
    print({name: value for name, value in of(events, "begin")[0].items() if name not in ("op", "t0", "t1")})
    print(f"{len(requests)} requests, by status {dict(sorted(Counter(e['status'] for e in requests).items()))}")
    print(f"{len({e['blob'] for e in of(events, 'put') if succeeded(e)})} blobs, {len(of(events, 'change'))} changes, "
          f"{sum(len(e['names']) for e in of(events, 'signal') if e['signal'] != 'SIGCONT')} kills and freezes, "
          f"{len(of(events, 'wipe', 'rollback', 'rot', 'wreck'))} disks harmed, load up to {max((a['load'] for a in of(events, 'act')), default=0):.0f}")
    kept = True
    for promise in CHECKS:
        broken = list(promise(events))
        print(f"{'BROKEN' if broken else 'kept':6} {promise.__name__}" + (f" ({len(broken)})" if broken else ""))
        for event in broken[:4]:
            print("      ", describe(event, events))
        kept &= not broken
    return kept
