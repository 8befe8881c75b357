"""`put` and `get` while their files change under them. A pipe holds each command up at the right moment."""

import mmap
import os
import signal
import subprocess
import unittest
from pathlib import Path
from subprocess import PIPE


def start(*args, **more):
    return subprocess.Popen(["shardtide", *args], stdout=PIPE, stderr=PIPE, **more)


def damage_temporary_file(child, at):
    files = [it for it in Path(f"/proc/{child.pid}/fd").iterdir() if it.is_file() and not it.stat().st_nlink]
    with open(files[0], "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), at)


class Files(unittest.TestCase):
    def fails(self, child, saying):
        errors = child.communicate()[1].decode()
        self.assertEqual(child.returncode, 1, errors)
        self.assertIn(saying, errors)

    def put_and_then(self, first, change, **more):
        os.mkfifo("second")
        put = start("put", first, "second", **more)
        put.stdout.readline()
        change()
        Path("second").write_text("second")
        os.remove("second")
        self.fails(put, f"{first}: it changed")

    def test_a_file_that_grows_while_a_later_one_is_saved(self):
        for first in "first", "-":
            with open("first", "wb", buffering=0) as file, open("first") as stdin:
                file.write(b"first")
                self.put_and_then(first, lambda: file.write(b"more"), stdin=stdin)

    def test_a_write_that_changes_no_date(self):
        Path("mapped").write_bytes(bytes(4096))
        with open("mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping.write(b"dirty")
            self.put_and_then("mapped", lambda: mapping.write(b"again"))

    def card(self, size):
        Path("image").write_bytes(bytes(size))
        try:
            card = subprocess.check_output(["losetup", "--find", "--show", "image"], text=True).strip()
        except (OSError, subprocess.CalledProcessError):
            self.fail("it needs root, and a loop device")
        self.addCleanup(subprocess.run, ["losetup", "--detach", card])
        return card

    def test_a_card_that_has_been_pulled_and_so_has_no_bytes(self):
        self.fails(start("put", self.card(0)), "the device is empty, or has ended early")

    def test_a_card_that_is_swapped_before_its_turn(self):
        card = self.card(4096)
        if not Path(card.replace("/dev/", "/sys/block/")).exists():
            self.fail("it needs /sys")
        os.mkfifo("before")
        put = start("put", "before", card)
        with open("before", "w"):
            os.truncate("image", 8192)
            subprocess.check_call(["losetup", "--set-capacity", card])
        self.fails(put, "it changed before its turn")

    def test_a_stream_that_is_damaged_on_its_way_in(self):
        for megabytes in 4, 25:
            put = start("put", "-", stdin=PIPE)
            put.stdin.write(os.urandom(megabytes << 20))
            put.stdin.flush()
            damage_temporary_file(put, 0)
            self.fails(put, "error: -: ")

    def test_a_stream_that_is_damaged_or_stuck_on_its_way_out(self):
        blob = start("put", "-", stdin=PIPE).communicate(os.urandom(4 << 20))[0].strip()
        get = start("get", blob, "-o", "-")
        get.stdout.read(1)
        damage_temporary_file(get, 3 << 20)
        self.fails(get, "not the blob")

        get = start("get", blob, "-o", "-")
        get.stdout.read(1)
        get.send_signal(signal.SIGTERM)
        get.wait(100)
        self.fails(get, "interrupted")


unittest.main()
