"""TLS that refuses a replica's certificate once its center has retired it, before anything is sent."""

from __future__ import annotations

import re
import ssl
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from os import PathLike
from pathlib import Path

PEM = re.compile(f"{ssl.PEM_HEADER}.*?{ssl.PEM_FOOTER}", re.S)
START_AND_NAME = re.compile(rb"(?:\x17\x0d|\x18\x0f20)(\d{12})Z.*?(replica-\d+\.center-\d+\.tieline)", re.S)
"""In DER the start of validity is the first time, and the subject follows it. `ssl` cannot decode it for us."""


def _issue(certificate: bytes) -> tuple[bytes, datetime] | None:
    found = START_AND_NAME.search(certificate)
    return (found[2], datetime.strptime(f"20{found[1].decode()}Z", "%Y%m%d%H%M%S%z")) if found else None


def _issues_in(files: Iterable[Path]) -> Iterator[tuple[bytes, datetime]]:
    for file in files:
        for pem in PEM.findall(file.read_text("utf-8-sig")):
            if issue := _issue(ssl.PEM_cert_to_DER_cert(pem)):
                yield issue


def refusing_retired_keys(authority: str | PathLike[str] | None) -> ssl.SSLContext:
    """By the files beside `authority`: what the operator has retired, and what replicas here have seen."""
    context = ssl.create_default_context(cafile=authority)
    if authority is None:
        return context
    keys = Path(authority).absolute().parent
    # Read once, like the token: a later file goes with a later token, and may name replicas that still take this one.
    retirements = list(_issues_in(keys.glob("retirements.pem")))

    class Inspected(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            shown, now = _issue(self.getpeercert(binary_form=True) or b""), datetime.now(UTC)
            known = (*retirements, *_issues_in(keys.glob("replica-*.peers.pem")))
            if shown and any(name == shown[0] and shown[1] < start < now for name, start in known):
                raise ssl.SSLCertVerificationError(
                    "its certificate is retired, since its center has issued a newer one"
                )

    context.sslsocket_class = Inspected
    return context
