"""Submit snapshots to a Tieline control center, and read its solutions as DataFrames."""

from tieline.alarms import Alarms, Causes
from tieline.answers import AlarmSummary, Area, Caution, Fit, LastState, Outcome, Registration, Solution
from tieline.client import Client
from tieline.constraints import Acknowledged, Constraints, Estimate, Handover
from tieline.replicas import Refused, TielineError, Unavailable
from tieline.studies import Differences, Relief, Study, StudyArea, StudyFailed

__all__ = [
    "Acknowledged",
    "AlarmSummary",
    "Alarms",
    "Area",
    "Causes",
    "Caution",
    "Client",
    "Constraints",
    "Differences",
    "Estimate",
    "Fit",
    "Handover",
    "LastState",
    "Outcome",
    "Refused",
    "Registration",
    "Relief",
    "Solution",
    "Study",
    "StudyArea",
    "StudyFailed",
    "TielineError",
    "Unavailable",
]
