"""Tells a file's format from its content, and has it read."""

from __future__ import annotations

import re
from pathlib import Path

import numpy as np
import pypowsybl

from tieline.importer.archives import members_of, text_of, zipped
from tieline.importer.balance import Balance
from tieline.importer.cgmes.conversion import convert_export
from tieline.importer.cgmes.exports import LASTING, Export
from tieline.importer.cgmes.files import Profile, is_cgmes, profiles_of
from tieline.importer.controls import Converted, settle_controls
from tieline.importer.gauges import add_gauges
from tieline.importer.injections import ensure_reference
from tieline.importer.mismatches import move_to_buses
from tieline.importer.model import Model
from tieline.importer.options import Options
from tieline.importer.outsiders import needy_ties, state_supplies_at_points
from tieline.importer.own_area import keep_area
from tieline.importer.powsybl.conversion import Loaded, convert, export_details
from tieline.importer.powsybl.details import Details
from tieline.importer.raw_case import Case
from tieline.importer.raw_conversion import convert_case, plain_raw
from tieline.importer.raw_corrections import correct
from tieline.importer.raw_reading import case_of_raw, case_of_rawx
from tieline.importer.raw_update import LoadedRaw
from tieline.importer.refusal import BadInput
from tieline.importer.ucte import Ucte

FORMATS = "PSS/E RAW, CGMES, UCTE-DEF, IIDM or pandapower's JSON"
ZSTANDARD = b"\x28\xb5\x2f\xfd"
"""Binary IIDM is compressed so, and no other format here is."""


def _load(name: str, content: bytes) -> pypowsybl.network.Network:
    return pypowsybl.network.load_from_binary_buffer(zipped({name: content}))


class Reader:
    """Reads one center's files in succession. A later CGMES export may lack what an earlier one had.

    What a shallow copy reads does not count as read by the original.
    """

    def __init__(self, options: Options) -> None:
        self._options = options
        self._cgmes: Export | None = None
        self._raw: LoadedRaw | None = None
        self._ucte_outline: list[str] = []
        self.raw_case: Case | None = None
        """Of the last file, if that was RAW."""
        self.lasting: set[str] = set()
        """The kinds of CGMES profile in the last file that later files may leave out."""
        self._needs_voltages = options.area is not None
        """Those of CGMES take long to read, and are otherwise only a start."""

    def read(self, path: Path, check_balance: bool = False) -> Model:
        try:
            source = self._read(members_of(path))
            if source.model.count("bus") == 0:
                raise BadInput("it has no bus")
            settle_controls(source, self._options)
            if check_balance or self._options.area is not None:
                balance = Balance(source.model, source.has_stale_voltages and self._needs_voltages)
                source.model.remarks += balance.remarks() if check_balance else []
            state_supplies_at_points(source.model, source.has_stale_voltages, self._options.boundaries)
            if self._options.area is not None:
                keep_area(source.model, self._options, self.raw_case, balance)
            if self._options.boundaries is not None:
                ensure_reference(source.model, self._options.boundaries)
            add_gauges(source.model)
            move_to_buses(source.model)
            return source.model
        except (BadInput, pypowsybl.PyPowsyblError, ValueError, OverflowError) as error:
            raise BadInput(f"{path}: {error}") from error
        except OSError as error:
            raise BadInput(f"{path}: {error.strerror or error}") from error

    def _read(self, members: dict[str, bytes]) -> Converted:
        self.raw_case, self.lasting = None, set()
        if is_cgmes(members):
            return self._read_cgmes(profiles_of(members))
        if len(members) != 1:
            raise BadInput(f"it holds {len(members)} files, and they are not CGMES")
        [content] = members.values()
        start = text_of(content[:4096]).lstrip()
        if "powsybl.org/schema/iidm" in start or "itesla_project.eu/schema/iidm" in start:
            return self._read_iidm("case.xiidm", content)
        if start.startswith("{") and ('"caseDate"' in start or '"extensionVersions"' in start):
            return self._read_iidm("case.jiidm", content)
        if content.startswith(ZSTANDARD):
            return self._read_iidm("case.biidm", content)
        if "pandapowerNet" in start:
            from tieline.importer import from_pandapower  # It takes a second to import.

            return from_pandapower.convert(text_of(content), self._options.area)
        if start.startswith("##C"):
            return self._read_ucte(content)
        if start.startswith("{") and '"caseid"' in start:
            return self._read_raw(case_of_rawx(text_of(content), self._options.area))
        if re.match(r"(@!.*\n\s*)*[01]\s*[,\s]\s*[\d.,]", start):
            return self._read_raw(case_of_raw(text_of(content), self._options.area))
        raise BadInput(f"it is not {FORMATS}" if content else "it is empty")

    def _read_cgmes(self, profiles: list[Profile]) -> Converted:
        export = Export.of(profiles, self._cgmes, self._needs_voltages)
        source = convert_export(export, self._options)
        if not self._needs_voltages and np.any(needy_ties(source.model, self._options.boundaries)):
            self._needs_voltages = True
            return self._read_cgmes(profiles)
        self._cgmes, self.lasting = export, {profile.kind for profile in profiles}.intersection(LASTING)
        return source

    def _read_iidm(self, name: str, content: bytes) -> Converted:
        network = _load(name, content)
        details = Details.of(content) if name.endswith(".xiidm") else export_details(network)
        source = convert(Loaded(network, details), self._options)
        source.model.time = network.case_date
        return source

    def _read_raw(self, case: Case) -> Converted:
        correct(case)
        self.raw_case, plain = case, plain_raw(case)
        if not (self._raw and self._raw.take(plain)):
            self._raw = LoadedRaw(plain)
        return convert_case(case, self._raw.loaded, self._options)

    def _read_ucte(self, content: bytes) -> Converted:
        ucte = Ucte.of(content, self._ucte_outline)
        network = _load("case.uct", ucte.content())
        if crowded := ucte.lines_at_crowded_x_nodes():
            network.update_boundary_lines(id=crowded, connected=[True] * len(crowded))
        source = convert(Loaded(network, Details()), self._options)
        ucte.complete(source.model)
        self._ucte_outline = ucte.outline
        return source
