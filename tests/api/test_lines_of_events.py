"""The Python client splits a stream of events at line feeds alone."""

import httpx

from tieline.replicas import _whole_events


def test_a_label_may_have_letters_at_which_recent_httpx_ends_a_line(monkeypatch):
    monkeypatch.setattr(httpx.Response, "iter_lines", lambda response: iter(response.read().decode().splitlines()))
    data = '{"label": "Vale\x85Town\u2028North"}'
    stream = f"id: 1\ndata: {data}\n\nid: 2\ndata: cut off\n".encode()
    response = httpx.Response(200, content=(bytes([byte]) for byte in stream))
    assert list(_whole_events(response)) == [{"id": "1", "data": data}]
