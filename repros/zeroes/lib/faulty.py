"""Nodes on faultfs.c, which needs gcc and libfuse3-dev."""
from fleet import *


class Disk:
    """The data directory of a node that has yet to be added."""

    def __init__(self, fleet, name, size=None):
        program, source = fleet.dir + "/faultfs", os.path.join(os.path.dirname(os.path.abspath(__file__)), "faultfs.c")
        if not os.path.exists(program) and os.system(f"cc -O2 -o {program} {source} $(pkg-config --cflags --libs fuse3)"):
            cannot("can't build faultfs")
        folder = fleet.data(name)
        self.backing, self.control = folder + ".backing", folder + ".control"
        for it in folder, self.backing, self.control:
            os.mkdir(it)
        if size:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", self.backing], check=True)
            fleet.mounts.append(self.backing)
        fleet.procs[name + "-disk"] = subprocess.Popen([program, self.backing, self.control, folder], stderr=subprocess.DEVNULL)
        for _ in range(500):
            if os.path.ismount(folder):
                return fleet.mounts.insert(0, folder)
            time.sleep(0.02)
        cannot("can't mount faultfs")

    def set(self, fault, value=1):
        open(self.control + "/new", "w").write(str(value))
        os.rename(self.control + "/new", f"{self.control}/{fault}")

    def clear(self, fault):
        if os.path.exists(f"{self.control}/{fault}"):
            os.remove(f"{self.control}/{fault}")

    def used(self):
        return int(subprocess.run(["du", "-sk", self.backing], capture_output=True, text=True).stdout.split()[0]) * 1024
