"""One `coref node`, and its processes as docs/operations.md describes them."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

from ..waiting import wait_for
from .sandbox import sh, works


class Node:
    def __init__(self, name, place, zone, disk, logs):
        self.zone = zone
        self.name = name
        self.host, self.port, self.on_node = place
        self.address = f"{self.host}:{self.port}"
        self.url = f"http://{self.address}"
        self.disk = disk
        self.folder = disk.path / "node"
        self.command = None
        self.environment = {}
        self._logs = logs / name
        self._logs.mkdir(parents=True)
        self._process = None

    @property
    def running(self):
        return self._process is not None and self._process.poll() is None

    def start(self, folder=None):
        """On another folder than its own, for this run only."""
        command = [folder if folder and word == self.folder else word for word in self.command]
        with open(self._logs / "output.log", "a") as output:
            self._process = subprocess.Popen(
                [*self.on_node, *map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **self.environment},
                start_new_session=True,
            )

    def signal(self, number, role=None):
        """Signals one role, or all of the node. Whether there was a process to signal."""
        with contextlib.suppress(ProcessLookupError):
            if role is None and self._process:
                os.killpg(self._process.pid, number)
                return True
            if pid := self.roles().get(role):
                os.kill(pid, number)
                return True
        return False

    def kill(self):
        self.signal(signal.SIGKILL)
        if self._process:
            self._process.wait()
            wait_for(lambda: not self._threads_left(), 60, every=0.05)
        self._process = None

    def is_gone(self):
        return not self.running and not self._threads_left()

    def command_lines(self):
        """By process id, for the node's process group."""
        lines = {}
        for pid in self._pids():
            with contextlib.suppress(OSError):
                lines[pid] = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
        return lines

    def roles(self):
        found = {
            match[1]: pid
            for pid, line in self.command_lines().items()
            if (match := re.search(r"-Dcoref\.role=(\w+)", line))
        }
        return {**found, "supervisor": self._process.pid} if self.running else found

    @contextlib.contextmanager
    def on_one_core(self):
        """As on the smallest machine that a node is made for."""
        cores = sorted(os.sched_getaffinity(0))
        self._confine(cores[-1:])
        try:
            yield
        finally:
            self._confine(cores)

    def _confine(self, cores):
        for pid in self._pids():
            works("taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, cores)), str(pid))

    def memory_mb(self):
        """Without mapped files, which the kernel can take back."""
        total = 0
        for pid in self._pids():
            with contextlib.suppress(OSError, TypeError):
                total += int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
        return total // 1024

    def listening(self):
        """(protocol, port, role) for each socket on which the node's processes listen."""
        roles = {pid: role for role, pid in self.roles().items()}
        sockets = re.findall(
            r"^(tcp|udp) +\S+ +\d+ +\d+ +\S+:(\d+) .*pid=(\d+)", sh(*self.on_node, "ss", "-Hlntup"), re.M
        )
        return sorted({(protocol, int(port), roles[int(pid)]) for protocol, port, pid in sockets if int(pid) in roles})

    def ports_of(self, role):
        return [port for _, port, owner in self.listening() if owner == role]

    def log(self, role):
        with contextlib.suppress(OSError):
            return (self.folder / "logs" / f"{role}.log").read_text(errors="replace")
        return ""

    def files(self):
        return [Path(folder, name) for folder, _, names in os.walk(self.folder) for name in names]

    def save_logs(self, folder=None):
        """Copies the logs off the disk, before that is lost."""
        if (logs := (folder or self.folder) / "logs").exists():
            shutil.copytree(logs, self._logs / f"disk-{len(list(self._logs.iterdir()))}")

    def wipe(self):
        self.save_logs()
        shutil.rmtree(self.folder, ignore_errors=True)

    def _pids(self):
        pids = []
        for name in os.listdir("/proc"):
            with contextlib.suppress(ValueError, OSError):
                if self._process and os.getpgid(int(name)) == self._process.pid:
                    pids.append(int(name))
        return pids

    def _threads_left(self):
        """A killed JVM holds its files and ports until its last thread is gone."""
        for pid in self._pids():
            with contextlib.suppress(OSError):
                if (
                    len(os.listdir(f"/proc/{pid}/task")) > 1
                    or "Z (zombie)" not in Path(f"/proc/{pid}/status").read_text()
                ):
                    return True
        return False
