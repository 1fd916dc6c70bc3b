"""A retired key cannot pose as a replica, also to a client that knows only the center's authority."""

import shutil
import ssl
from contextlib import closing, suppress
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from deployment import Deployment
from open_bugs import open_bug, promised
from stolen_machine import serving_with
from tiny import Network


@open_bug("browsers-trust-a-retired-key")
def test_an_ordinary_https_client_refuses_a_retired_certificate(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        lost, center = federation.centers["area-1"][1], federation.center_folder("area-1")
        old_keys = shutil.copytree(center / "keys", tmp_path / "old-keys")
        program.succeed("retire", center, 1)
        federation.kill(lost)

        port, trust = urlsplit(lost.url).port, ssl.create_default_context(cafile=center / "keys/authority.pem")
        client = HTTPSConnection("127.0.0.1", port, context=trust)
        with serving_with(old_keys, port) as heard, closing(client), suppress(ssl.SSLCertVerificationError):
            client.request("GET", "/v1/status", headers={"Authorization": "Bearer token"})
            client.getresponse()
        promised(not heard, "the retired key was sent a token")
