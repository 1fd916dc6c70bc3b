"""The state at which controls are held: PowSyBl's solution of the file, under Tieline's rules."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
import pandas as pd
from pypowsybl import PyPowsyblError, loadflow
from pypowsybl.network import Network

from tieline.importer.injections import UNSTATED_PMAX_MW
from tieline.importer.powsybl.nodes import Nodes
from tieline.importer.refusal import BadInput

LOAD_FLOW = {
    "voltagePerReactivePowerControl": "true",
    "useLoadModel": "true",
    "generatorsWithZeroMwTargetAreNotStarted": "false",
    "svcVoltageMonitoring": "false",
    "minPlausibleTargetVoltage": "0.5",
    "maxPlausibleTargetVoltage": "2",
    "plausibleActivePowerLimit": "1e9",
    "reactiveLimitsMaxPqPvSwitch": "20",
    "maxOuterLoopIterations": "200",
    "maxNewtonRaphsonIterations": "50",
    "stateVectorScalingMode": "MAX_VOLTAGE_CHANGE",
    "slackDistributionFailureBehavior": "LEAVE_ON_SLACK_BUS",  # A center may lack what its neighbours make up.
    "slackBusPMaxMismatch": "0.001",
    "newtonRaphsonConvEpsPerEq": "1e-7",
}
"""Where Open Load Flow's defaults are not Tieline's rules."""


@contextmanager
def _without_java_warnings() -> Iterator[None]:
    """Its runtime warns of the solver's native library, on the descriptor itself."""
    errors = sys.stderr.fileno()
    with open(os.devnull, "w") as nowhere, os.fdopen(os.dup(errors), "w") as kept:
        os.dup2(nowhere.fileno(), errors)
        try:
            yield
        finally:
            os.dup2(kept.fileno(), errors)


def solve(network: Network, units: pd.DataFrame, nodes: Nodes) -> Any:
    """The voltage of each bus, with every control acting. A file's own voltages may be absent, flat or stale."""
    weight = np.maximum(units.max_p.where(units.max_p < 1e30, UNSTATED_PMAX_MW), units.target_p).clip(lower=0)
    network.create_extensions(
        "activePowerControl", id=units.index, participate=units.target_p > 0, participation_factor=weight
    )
    for start in ("PREVIOUS_VALUES", "DC_VALUES", "UNIFORM_VALUES"):
        parameters = loadflow.Parameters(
            voltage_init_mode=getattr(loadflow.VoltageInitMode, start),
            balance_type=loadflow.BalanceType.PROPORTIONAL_TO_GENERATION_PARTICIPATION_FACTOR,
            component_mode=loadflow.ComponentMode.ALL_CONNECTED,
            read_slack_bus=False,
            write_slack_bus=False,
            hvdc_ac_emulation=False,
            provider_parameters=LOAD_FLOW,
        )
        with _without_java_warnings(), suppress(PyPowsyblError):  # The file may have no voltages to start from.
            if loadflow.run_ac(network, parameters)[0].status == loadflow.ComponentStatus.CONVERGED:
                return nodes.voltages(network).vm_pu.to_numpy()
    raise BadInput("PowSyBl finds no solution, so there is no state at which to hold the controls")
