"""Reads and tags files in other processes, so that a file that crashes a library costs only that file."""

import multiprocessing
import os
import signal
import threading
import warnings
from collections import deque
from collections.abc import Generator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from queue import SimpleQueue
from typing import TYPE_CHECKING

from .records import TaggedDocument, UnreadableFile, UnusableModel

if TYPE_CHECKING:
    from .tagging import Tagger

# How many results may wait in memory behind a slow file.
_MAX_PENDING = 1000


@dataclass(frozen=True)
class _Settings:
    model: str
    language: str
    threads: int


def tag_all(
    files: Sequence[Path], model: str, language: str, cores: int
) -> Generator[TaggedDocument | UnreadableFile, None, None]:
    """One result for each file, in their order. Raises `UnusableModel`."""
    count = min(cores, len(files))
    workers = [_Worker(_Settings(model, language, threads=cores // count)) for _ in range(count)]
    idle: SimpleQueue[_Worker] = SimpleQueue()
    for worker in workers:
        idle.put(worker)

    def tag(file: Path) -> TaggedDocument | UnreadableFile:
        worker = idle.get()
        try:
            return worker.tag(file)
        finally:
            idle.put(worker)

    threads = ThreadPoolExecutor(count)
    pending: deque[Future[TaggedDocument | UnreadableFile]] = deque()
    try:
        for file in files:
            pending.append(threads.submit(tag, file))
            if len(pending) > _MAX_PENDING:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        threads.shutdown(cancel_futures=True)
        for worker in workers:
            worker.stop()


class _Worker:
    """One process with its own copy of the model. It is started on first use, and again after a crash."""

    def __init__(self, settings: _Settings) -> None:
        self._settings = settings
        self._process: ProcessPoolExecutor | None = None

    def tag(self, file: Path) -> TaggedDocument | UnreadableFile:
        process = self._process or self._start()
        try:
            return process.submit(_tag, self._settings, file).result()
        except BrokenProcessPool:
            self.stop()
            return UnreadableFile("the process that read it crashed, or ran out of memory")

    def _start(self) -> ProcessPoolExecutor:
        self._process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _end_with_parent)
        try:
            self._process.submit(_load, self._settings).result()
        except BrokenProcessPool:
            raise UnusableModel("the process that loaded the model ended. If memory is short, lower --cores") from None
        return self._process

    def stop(self) -> None:
        if self._process:
            self._process.shutdown(wait=False)
            self._process = None


def _end_with_parent() -> None:
    def wait() -> None:
        parent = multiprocessing.parent_process()
        assert parent
        parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=wait, daemon=True).start()


@cache
def _tagger(settings: _Settings) -> "Tagger":
    # Trafilatura warns of this when it is imported, but it is never asked to fetch anything.
    warnings.filterwarnings("ignore", "SOCKS support")
    from .tagging import Tagger

    return Tagger(settings.model, settings.language, settings.threads)


def _load(settings: _Settings) -> None:
    _tagger(settings)


def _tag(settings: _Settings, file: Path) -> TaggedDocument | UnreadableFile:
    from . import documents

    try:
        return _tagger(settings).tag(documents.read(file))
    except OSError as failure:
        return UnreadableFile(failure.strerror or str(failure))
    except Exception as failure:  # Each library has errors of its own for a damaged file.
        return UnreadableFile(str(failure) or type(failure).__name__)
