"""Adds a replica to the first center."""

import shutil

from amendments import draft_command, write_cards
from control_room import free_addresses


def place(federation, index):
    return federation.program.run("place", federation.center_folder("area-1"), index, next(free_addresses()))


def grow(federation, index, draft):
    cards = write_cards(federation)
    assert place(federation, index).returncode == 0
    federation.program.succeed(*draft_command(federation, cards, draft))


def start_new_replica(federation, index, draft):
    new = federation.pack("area-1", index, draft.with_name("new"))
    shutil.copy(draft, draft.with_name("new") / "federation.toml")
    federation.replicas.append(new)
    federation.start([new])
