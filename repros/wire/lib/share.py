"""One folder, as several machines mount it. Each mount is a bindfs ($BINDFS, or on the PATH), with its own cache and locks."""
from common import *

BINDFS = os.environ.get("BINDFS", "bindfs")


def mount_share(path, *options):
    os.makedirs("server", exist_ok=True)
    os.mkdir(path)
    CHILDREN.append(subprocess.Popen([BINDFS, "-f", *options, os.path.abspath("server"), os.path.abspath(path)]))
    wait_for(lambda: os.path.ismount(path), "the mount", 10)
    MOUNTS.append(os.path.abspath(path))
