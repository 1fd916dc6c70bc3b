"""MAT files as text, which is all that a replica reads."""

from __future__ import annotations

from pathlib import Path
from typing import Any

_HDF5_VERSION = 2
_WIDEST_TABLE = 1000
"""Columns. A wider matrix, such as `mpc.A` or `mpc.Ybus`, is no table, and its text could fill the memory."""


def is_mat_file(content: bytes) -> bool:
    return content[126:128] in (b"IM", b"MI") and 0 in content[124:126]


def _value_text(name: str, value: Any) -> str:
    """What is no table keeps only its kind, which is all that the center judges it by."""
    if value.dtype.kind != "O" and value.ndim == 2 and value.shape[0] > 0 and value.shape[1] > _WIDEST_TABLE:
        return "no_table_of_numbers"
    table = value.toarray() if hasattr(value, "toarray") else value
    if table.dtype.kind == "O":  # A structure with no fields holds None.
        is_text = all(cell is not None and (cell.dtype.kind == "U" or cell.size == 0) for cell in table.flat)
        if is_text and name == "bus_name":
            names = ("".join(filter(str.isprintable, "".join(cell.flat))) if cell.size else "" for cell in table.flat)
            return "{" + "\n".join("'" + each.replace("'", "''") + "'" for each in names) + "}"
        return "{}" if table.size == 0 else "{'text'}" if is_text else "{numbers}"
    if table.size == 0:
        return "[]"
    if table.dtype.kind in "fiuc" and table.ndim == 2:
        return "\n".join(["[", *(" ".join(map(repr, row)) for row in table.tolist()), "]"])
    if name == "version" and table.size == 1 and str(table.item()).isdigit():
        return f"'{table.item()}'"
    return "no_table_of_numbers"


def _is_table(value: Any) -> bool:
    return bool(value.dtype.kind != "U" and value.size > (0 if value.dtype.names else 1))


def _is_case(name: str, value: Any) -> bool:
    """The `order` of a solved case has a `bus` too, but no base."""
    fields = value.dtype.names or ()
    return value.size == 1 and "bus" in fields and (name != "order" or "baseMVA" in fields)


def _variables(file: Path) -> dict[str, Any]:
    from scipy.io.matlab import loadmat, matfile_version  # Only these files need SciPy.
    from scipy.io.matlab._mio5 import varmats_from_mat  # Not yet public in SciPy 1.10.

    with file.open("rb") as whole:
        if matfile_version(whole)[0] == _HDF5_VERSION:
            raise ValueError(f"{file} is a MAT file of version 7.3; register it with `tieline submit --model`")
        # One by one, since SciPy calls every object "None", and keeps its name in the field `s0`.
        found = [each for _, part in varmats_from_mat(whole) for each in loadmat(part).items()]
    named = {value["s0"].item().decode() if name == "None" else name: value for name, value in found}
    return {name: value for name, value in named.items() if not name.startswith("__")}


def case_text(file: Path) -> str:
    """Every field of the case, for the center to take or refuse as it does those of a `.m` file."""
    variables = _variables(file)
    cases = [value for name, value in variables.items() if _is_case(name, value)]
    if len(cases) > 1:
        raise ValueError(f"{file} holds several cases; save one alone")
    fields = dict(zip(cases[0].dtype.names, cases[0].item(), strict=True)) if cases else variables
    beside = [name for name, value in variables.items() if cases and value is not cases[0] and _is_table(value)]
    lines = [f"mpc.{name} = {_value_text(name, value)};\n" for name, value in fields.items()]
    lines += [f"{name} = [table];\n" for name in beside if name != "mpc"]
    return "".join(lines) + "end\n"
