#!/usr/bin/env python3
"""Nothing fails. PostgreSQL closes sessions that have been idle for a while, as a proxy or a pooler in front of it would too.
Editors read in bursts, with quiet spells between. With CONTROL=1 idle sessions stay open."""
import collections, os, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main


def case(site):
    site.start_postgres("db1", *([] if CONTROL else ["idle_session_timeout='3s'"]))
    site.deploy(machines=10, flags=["--auto-epoch", "never"])
    ids, answers = list(ThreadPoolExecutor(8).map(site.put, [os.urandom(100) for _ in range(400)])), collections.Counter()
    with ThreadPoolExecutor(40) as editors:
        for first in range(0, 400, 40):
            for status, _, body in editors.map(lambda id: site.timed("GET", f"/v1/blobs/{id}"), ids[first:first + 40]):
                answers[status] += 1
                if status != 200 and answers[status] == 1:
                    say(f"GET: {status}", body[:250])
            if set(answers) != {200}:
                break
            time.sleep(4)
    say("answers:", dict(answers))
    return answers[200] < 400


main(case)
