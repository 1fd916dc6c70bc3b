"""A federation of one center."""

from deployment import Deployment
from tiny import Network


def alone(program, tmp_path):
    return Deployment(program, Network().write(tmp_path / "study"), tmp_path, "--replicas", 1)
