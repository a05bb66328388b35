"""Searching the nodes' files, also inside the compressed blocks that docs/storage-format.md describes."""

import contextlib
import ctypes
import ctypes.util
import struct

SEGMENT = b"corefseg"
MAX_BLOCK = 8 << 20
ZSTD = (_library := ctypes.util.find_library("zstd")) and ctypes.CDLL(_library)


def contents(cluster, files=None):
    """(name, bytes) for these files or those of each node, and again for the text that a segment has compressed."""
    with _Decompressor() as decompress:
        for paths in (node.files() for node in cluster.nodes) if files is None else [files]:
            for path in paths:
                with contextlib.suppress(OSError):  # Nodes delete files meanwhile.
                    name, data = str(path.relative_to(cluster.folder)), path.read_bytes()
                    yield name, data
                    if data.startswith(SEGMENT):
                        yield f"{name} (compressed)", b"".join(_text_blocks(data, decompress))


def files_with(cluster, word, files=None):
    return [name for name, data in contents(cluster, files) if word.encode() in data]


def _text_blocks(segment, decompress):
    with contextlib.suppress(IndexError, struct.error):  # It is being written.
        (length,) = struct.unpack("<I", segment[-8:-4])
        fields = _Fields(segment[-length:-8])
        for _ in range(fields.varint()):
            _id, _name, kind = fields.varint(), fields.bytes(), fields.bytes()
            _first, _last, offset, blocks, index, _length = [fields.varint() for _ in range(6)]
            _checksum, _width, dictionary = fields.take(4), fields.varint(), fields.bytes()
            if b"TEXT" in kind:
                yield (dictionary := decompress(dictionary, b""))
                for block in range(blocks):
                    (size,) = struct.unpack_from("<I", segment, index + 12 * block + 8)
                    yield decompress(segment[offset : offset + size - 4], dictionary)
                    offset += size


class _Fields:
    def __init__(self, data):
        self._data, self._at = data, 0

    def take(self, count):
        self._at += count
        return self._data[self._at - count : self._at]

    def varint(self):
        value = shift = 0
        while (byte := self.take(1)[0]) >= 128:
            value, shift = value | (byte & 127) << shift, shift + 7
        return value | byte << shift

    def bytes(self):
        return self.take(self.varint())


class _Decompressor:
    """The system's Zstandard library, so that the checker needs no Python package."""

    def __enter__(self):
        ZSTD.ZSTD_createDCtx.restype = ctypes.c_void_p
        ZSTD.ZSTD_decompress_usingDict.restype = ctypes.c_ssize_t
        ZSTD.ZSTD_decompress_usingDict.argtypes = [ctypes.c_void_p, *[ctypes.c_char_p, ctypes.c_size_t] * 3]
        self._context, self._out = ctypes.c_void_p(ZSTD.ZSTD_createDCtx()), ctypes.create_string_buffer(MAX_BLOCK)
        return self._decompress

    def __exit__(self, *_):
        ZSTD.ZSTD_freeDCtx(self._context)

    def _decompress(self, frame, dictionary):
        size = ZSTD.ZSTD_decompress_usingDict(
            self._context, self._out, MAX_BLOCK, frame, len(frame), dictionary, len(dictionary)
        )
        return ctypes.string_at(self._out, max(0, size))
