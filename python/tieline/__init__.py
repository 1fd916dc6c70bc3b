"""Submit snapshots to a Tieline control center, and read its solutions as DataFrames."""

from tieline.alarms import Alarms
from tieline.answers import AlarmSummary, Area, LastState, Outcome, Registration, Solution
from tieline.client import Client
from tieline.replicas import Refused, TielineError, Unavailable

__all__ = [
    "AlarmSummary",
    "Alarms",
    "Area",
    "Client",
    "LastState",
    "Outcome",
    "Refused",
    "Registration",
    "Solution",
    "TielineError",
    "Unavailable",
]
