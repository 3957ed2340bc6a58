"""A file system of its own for each node, so that it can be filled, or lose what was not synced. This takes root."""
import contextlib, fcntl, os, struct, subprocess

SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN and its flag, with which Linux's own tests cut the power.


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)


class Disk:
    def __init__(self, node):
        """Moves the folder of a node, which has not been started, to a new disk."""
        self.image, self.root = f"{node.dir}.img", f"{node.dir}.disk"
        with open(self.image, "w") as image:
            image.truncate(4 << 30)
        os.mkdir(self.root)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-N20000", "-Elazy_journal_init", self.image], check=True)
        self.mount()
        node.command[node.command.index(node.dir)] = node.dir = f"{self.root}/data"

    def mount(self):
        subprocess.run(["mount", "-o", "loop,discard,noinit_itable", self.image, self.root], check=True)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.root])

    def lose_power(self):
        """Its node must be dead."""
        root = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(root, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(root)
        subprocess.run(["umount", self.root], check=True)
        self.mount()

    def fill(self, leaving):
        with open(f"{self.root}/ballast", "w") as ballast, contextlib.suppress(OSError):
            space = os.statvfs(self.root)
            os.posix_fallocate(ballast.fileno(), 0, space.f_bavail * space.f_frsize - leaving)

    def make_room(self):
        os.remove(f"{self.root}/ballast")
        root = os.open(self.root, os.O_RDONLY)
        os.fsync(root)  # Or a power loss would bring the ballast back, and nobody would remove it.
        os.close(root)
