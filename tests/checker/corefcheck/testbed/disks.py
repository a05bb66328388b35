"""A node's disk."""

import contextlib
import fcntl
import os
import shutil
import struct
import tempfile
from pathlib import Path

from .sandbox import sh

SIZE = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)


class Folder:
    """For machines where nothing can be mounted: a plain folder, which cannot fill or lose power."""

    def __init__(self, path):
        self.path = path
        path.mkdir(parents=True)

    def remove(self):
        shutil.rmtree(self.path)


class Image(Folder):
    """An ext4 file system in a sparse file."""

    def __init__(self, path):
        super().__init__(path)
        self._image = path.with_suffix(".img")
        with open(self._image, "wb") as image:
            image.truncate(SIZE)
        sh("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_itable_init=1,lazy_journal_init=1", self._image)
        self._mount()

    @staticmethod
    def available(folder):
        with tempfile.TemporaryDirectory(dir=folder) as trial:
            try:
                Image(Path(trial) / "disk").remove()
                return True
            except (RuntimeError, OSError):
                return False

    def cut_power(self):
        """What was not fsynced is lost, and every later write fails, until `power_on`."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        finally:
            os.close(descriptor)

    def power_on(self):
        sh("umount", self.path)
        self._mount()

    @contextlib.contextmanager
    def frozen(self):
        """Writes and fsyncs hang."""
        sh("fsfreeze", "--freeze", self.path)
        try:
            yield
        finally:
            sh("fsfreeze", "--unfreeze", self.path)

    def fill(self):
        """Takes what space is free. Call it again to take what the node has freed since."""
        with open(self.path / "filler", "ab") as filler:
            step = SIZE
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    step //= 4

    def fill_but(self, free):
        """Takes all but so many bytes, once."""
        with open(self.path / "filler", "ab") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(self.path).free - free)

    def unfill(self):
        (self.path / "filler").unlink()

    def remove(self):
        sh("umount", "--lazy", self.path)
        self._image.unlink()
        super().remove()

    def _mount(self):
        sh("mount", "-o", "loop,discard,noinit_itable", self._image, self.path)
