"""Calls on a bare socket, which can stop halfway."""

import socket
from http.client import HTTPResponse
from urllib.parse import urlsplit


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


def link_to(replica, address="127.0.0.1"):
    link = socket.create_connection((address, urlsplit(replica.url).port), 100)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def begin(replica, call, token, length=0):
    """Sends the head of a call such as "PUT /v1/advisory"."""
    link = link_to(replica)
    head = f"{call} HTTP/1.1\r\nHost: replica\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
    link.sendall(head.encode())
    return link


def status_on(link):
    with link, HTTPResponse(link) as response:
        response.begin()
        return response.status


def body_on(link):
    with link, HTTPResponse(link) as response:
        response.begin()
        return response.read()
