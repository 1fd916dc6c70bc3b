"""Folders, archives and compressed files, to any mixture."""

from __future__ import annotations

import bz2
import gzip
import io
import lzma
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

from tieline.importer.refusal import BadInput

DECOMPRESSORS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
}
MOST_NESTED_ARCHIVES = 4
MOST_GB = 4


def members_of(path: Path) -> dict[str, bytes]:
    """The plain files in a folder or an archive, or the file itself."""
    files = sorted(file for file in path.rglob("*") if file.is_file()) if path.is_dir() else [path]
    try:
        return {name: content for file in files for name, content in _unpacked(str(file), file.read_bytes()).items()}
    except (zipfile.BadZipFile, zlib.error, lzma.LZMAError, gzip.BadGzipFile, EOFError, ValueError) as error:
        raise BadInput(f"the archive is cut off or damaged: {error}") from error


def _unpacked(name: str, content: bytes, depth: int = 0) -> dict[str, bytes]:
    if depth > MOST_NESTED_ARCHIVES:
        raise BadInput(f"{name} is nested in more than {MOST_NESTED_ARCHIVES} archives")
    for magic, opened in DECOMPRESSORS.items():
        if content.startswith(magic):
            return _unpacked(name.rpartition(".")[0], _content(name, opened(io.BytesIO(content))), depth + 1)
    if not content.startswith(b"PK"):
        return {name: content}
    members: dict[str, bytes] = {}
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        for member in archive.infolist():
            if not member.is_dir() and not Path(member.filename).name.startswith("."):
                members |= _unpacked(member.filename, _content(member.filename, archive.open(member)), depth + 1)
    return members


def _content(name: str, stream: IO[bytes]) -> bytes:
    with stream, io.BytesIO() as content:
        while block := stream.read(1 << 24):
            content.write(block)
            if content.tell() > MOST_GB * 1e9:
                raise BadInput(f"{name} unpacks to more than {MOST_GB} GB")
        return content.getvalue()


def zipped(members: dict[str, bytes]) -> io.BytesIO:
    """As PowSyBl takes files from memory."""
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, content)
    return buffer
