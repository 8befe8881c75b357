"""Linearizability: is there one order of the requests, agreeing with the clock, that explains every answer?

A model takes a state and an event, and gives each state that could follow. A request with no clear
answer may take effect at any later time, or never.
"""

import math
from collections import deque


def unclear(event):
    return event["status"] == 0 or event["status"] >= 500


def first_unexplained(events, start, model):
    """The event that no order gets past, or None."""
    ends = [math.inf if unclear(event) else event["t1"] for event in events]
    required = sum(1 << i for i, end in enumerate(ends) if end < math.inf)
    seen, queue, furthest = {}, deque([(0, start)]), None
    while queue:
        done, state = queue.pop()
        # Having used fewer of the unclear requests leaves every choice open that using more does.
        used = seen.setdefault((done & required, state), [])
        if any(other & done == other for other in used):
            continue
        used.append(done)
        if done & required == required:
            return None
        left = [i for i in range(len(events)) if not done >> i & 1]
        due = min(left, key=ends.__getitem__)
        if furthest is None or ends[due] > ends[furthest]:
            furthest = due
        for i in (i for i in left if events[i]["t0"] <= ends[due]):
            # Orders that use fewer unclear requests go first, so that they rule out the rest.
            add = queue.extendleft if unclear(events[i]) else queue.extend
            add((done | 1 << i, after) for after in model(state, events[i]))
    return events[furthest]


def name_model(etag, event):
    """The state of an S3 name is its ETag, or None."""
    op, status = event["op"], event["status"]
    if op == "name-delete":
        return [None]
    if op == "name-list":
        return [etag] if event["etags"] == ([etag] if etag else []) else []
    if op == "name-read":
        return [etag] if etag == (event["headers"].get("etag") if status == 200 else None) else []
    condition = event["condition"]
    allowed = etag is None if "if-none-match" in condition else condition.get("if-match", etag) == etag
    if status in (404, 412):
        return [] if allowed else [etag]
    return [event["etag"]] if allowed else []


def setting_model(value, event):
    """The state of a setting is its value. Until the first order that is unknown."""
    if event["op"] == "order":
        return [event["value"]]
    return [event["value"]] if value in (None, event["value"]) else []


# A blob's state is its life, its keepers, and the earliest time that it can have lost the last one.
UNBORN = ("unborn", frozenset(), 0)
GONE = ("gone", frozenset(), 0)


def in_steps(events):
    """A copy finds its source and then writes its name, and other requests may come between.
    One that was answered 503 may write late, but can't find its source after that answer."""
    copies = [event for event in events if event["op"] == "copy" and event["status"] != 404]
    return events + [event | {"op": "find-source", "status": event["status"] and 200, "failed": unclear(event)} for event in copies]


def blob_model(grace):
    """Its state is the blob's, and the copies that are between their steps, each known by when it was sent."""

    def with_copies(state, event):
        blob, between = state
        if event["op"] == "find-source":
            return [(blob, between | {event["t0"]})] if event["source"] in blob[1] else [state] if event["failed"] else []
        if event["op"] == "copy" and event["status"] != 404:
            return [(after, between - {event["t0"]}) for after in model(blob, event) if event["t0"] in between]
        return [(after, between) for after in model(blob, event)]

    def model(state, event):
        life, keepers, dropped = state
        op, status, holder = event["op"], event["status"], event.get("holder")
        kept = [("alive", keepers | {holder}, 0)]
        if op == "copy":
            return ([] if event["source"] in keepers else [state]) if status == 404 else kept if life == "alive" else []
        if op in ("put", "keep"):
            return kept
        if status == 404:
            return [state] if life == "unborn" else []
        if status == 410:
            return [GONE] if life != "unborn" and not keepers and event["t1"] >= dropped + grace else []
        if op == "read":  # A gateway may serve a blob for a while after it has gone.
            return [state] if life != "unborn" else []
        if op == "drop" and event.get("s3") and holder not in keepers:
            return [state]
        if life != "alive":
            return []
        if op == "restore":
            return kept
        if op == "standing":
            return [state] if keepers == set(event["keepers"]) else []
        return [(life, keepers - {holder}, event["t0"] if keepers == {holder} else dropped)]

    return with_copies
