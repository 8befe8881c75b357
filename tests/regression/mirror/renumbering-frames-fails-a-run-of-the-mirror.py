#!/usr/bin/env python3
"""A slate is put before a sequence of frames, so each moves to the next one's key. A page ends within the sequence.

`mirror` then exits with 75, with both sites well and nobody at work. With CONTROL=1 the bucket fits one page.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import CONTROL, give_up, mirror_to, site, verdict

(first, s3), (second, _) = site(), site()


def save(number, frame):
    s3.put_object(Bucket="reels", Key=f"shot/{number:04}.dpx", Body=str(frame))


save(0, 0)
s3.put_object(Bucket="reels", Key="notes", Body=b"")
with ThreadPoolExecutor(8) as pool:
    # A page has 1,000 keys or events, or fewer long ones.
    others = [f"{it}-" + "long" * 250 for it in range(0 if CONTROL else 260)]
    list(pool.map(lambda key: s3.copy_object(Bucket="reels", Key=key, CopySource="reels/notes"), others))
    list(pool.map(save, range(1, 30), range(1, 30)))
    # A busy machine may refuse some of so many uploads.
    if all(first.run(*mirror_to(second)).returncode for _ in range(4)):
        give_up("the first mirror failed")
    list(pool.map(save, range(31), ["slate", *range(30)]))

done = first.run(*mirror_to(second))
waits = [line for line in done.stderr.splitlines() if "it waits until" in line]
if done.returncode and not waits:
    give_up(done.stderr)
verdict([f"mirror exits with {done.returncode}: {line}" for line in waits])
