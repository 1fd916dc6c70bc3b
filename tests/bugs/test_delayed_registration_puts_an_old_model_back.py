"""A registration that its client gave up at a proxy does not pass those that the client made since."""

import socket
from contextlib import closing
from http.client import HTTPResponse

from deployment import Deployment
from open_bugs import open_bug, promised
from tiny import Network


def given_up_at_a_proxy(replica, case):
    """What the proxy has read from a client that then hung up."""
    client_end, proxy_end = socket.socketpair()
    with closing(replica.connect()) as client:
        client.sock = client_end
        client.request(*replica.post_model(case), {"Authorization": f"Bearer {replica.token}"})
    with proxy_end, proxy_end.makefile("rb") as received:
        return received.read()


def pass_on(request, replica):
    """The proxy keeps its own connection open until the answer. Gives its status."""
    with closing(replica.connect()) as proxy:
        proxy.send(request)
        with HTTPResponse(proxy.sock) as answer:
            answer.begin()
            return answer.status


@open_bug("delayed-registration-puts-an-old-model-back")
def test_the_model_registered_last_stays_the_newest_behind_a_proxy(program, tmp_path):
    with Deployment(program, Network().write(tmp_path / "study"), tmp_path).running() as federation:
        behind_proxy, sibling, _ = federation.centers["area-2"]
        older, newer = (sibling.model().replace("\t1\t100\t", f"\t1\t{load}\t") for load in (101, 102))
        delayed = given_up_at_a_proxy(behind_proxy, older)
        sent_again, newest = sibling.load_model(older), sibling.load_model(newer)
        assert sibling.get("/v1/status")["model_versions"][1:] == [sent_again, newest]

        status = pass_on(delayed, behind_proxy)
        promised(sibling.get("/v1/status")["model_versions"][-1] == newest, f"after {status}, the older is the newest")
