"""The clocks and the disk of a node, as `shim.c` makes them seem."""
import os, struct, subprocess

SETTINGS = ["ahead_ns", "slept_ns", "fsync_ms", "bad_inode", "bad_offset"]  # In the order of the shim's struct.


def build_shim(folder):
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "shim.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", f"{folder}/shim.so", "-ldl"], check=True)
    return f"{folder}/shim.so"


class Machine:
    def __init__(self, node, shim):
        """The node must not have been started."""
        path = f"{node.log}.machine"
        self.file = os.open(path, os.O_RDWR | os.O_CREAT)
        self.set(**dict.fromkeys(SETTINGS, 0))
        node.environment.update(LD_PRELOAD=shim, AUDIT_MACHINE=path)

    def set(self, **settings):
        for name, value in settings.items():
            os.pwrite(self.file, struct.pack("q", int(value)), 8 * SETTINGS.index(name))
