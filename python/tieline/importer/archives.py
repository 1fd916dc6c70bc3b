"""Folders, archives and compressed files, to any mixture."""

from __future__ import annotations

import bz2
import codecs
import gzip
import io
import lzma
import re
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

from tieline.importer.refusal import BadInput

DECOMPRESSORS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
}
ENCRYPTED = 1
"""Among the flags of a ZIP's member."""
MOST_NESTED_ARCHIVES = 4
MOST_GB = 4


def members_of(path: Path) -> dict[str, bytes]:
    """The plain files in a folder or an archive, or the file itself. Each has its whole path, made unique."""
    files = sorted(file for file in path.rglob("[!.]*") if file.is_file()) if path.is_dir() else [path]
    members: dict[str, bytes] = {}
    try:
        for file in files:
            for name, content in _unpacked(str(file.relative_to(path.parent)), file.read_bytes()):
                members[f"{len(members)}/{name}" if name in members else name] = content
    except (zipfile.BadZipFile, zlib.error, lzma.LZMAError, gzip.BadGzipFile, EOFError, ValueError) as error:
        raise BadInput(f"the archive is cut off or damaged: {error}") from error
    return members


def _unpacked(name: str, content: bytes, depth: int = 0) -> Iterator[tuple[str, bytes]]:
    if depth > MOST_NESTED_ARCHIVES:
        raise BadInput(f"{name} is nested in more than {MOST_NESTED_ARCHIVES} archives")
    for magic, opened in DECOMPRESSORS.items():
        if content.startswith(magic):
            plain_name = re.sub(r"\.\w+$", "", name)
            yield from _unpacked(plain_name, _content(name, opened(io.BytesIO(content))), depth + 1)
            return
    if not content.startswith(b"PK"):
        yield name, without_utf16(content)
        return
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        for member in archive.infolist():
            if not member.is_dir() and not Path(member.filename).name.startswith("."):
                path = f"{name}/{member.filename}"
                try:
                    stream = archive.open(member)
                except RuntimeError as error:
                    fault = "has a password" if member.flag_bits & ENCRYPTED else f"cannot be unpacked ({error})"
                    raise BadInput(f"{path} {fault}; pack it in a plain ZIP") from error
                yield from _unpacked(path, _content(path, stream), depth + 1)


def without_utf16(content: bytes) -> bytes:
    """Windows tools save text so. It becomes UTF-8."""
    if not content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        return content
    text = re.sub(r"\A<\?xml[^>]*>", '<?xml version="1.0"?>', content.decode("utf-16", "replace"))
    return text.encode()


def text_of(content: bytes) -> str:
    """RAW and UCTE-DEF state no encoding, and their writers use either of these."""
    try:
        text = content.removeprefix(codecs.BOM_UTF8).decode()
    except UnicodeDecodeError:
        text = content.removeprefix(codecs.BOM_UTF8).decode("cp1252", "replace")
    return io.StringIO(text, newline=None).read()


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
