"""The machines' network is never built on the machine itself."""

import pytest

from history import machines


def test_no_network_is_built_outside_the_namespaces(monkeypatch):
    monkeypatch.delenv("TIELINE_ISOLATED", raising=False)
    monkeypatch.setattr(machines, "_run", lambda *command, **_: pytest.fail(f"it would have run {command}"))
    with pytest.raises(RuntimeError, match="ISOLATE"):
        machines.build_network(1)
