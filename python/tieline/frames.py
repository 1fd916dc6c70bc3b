"""A DataFrame of readings as the text of a snapshot file."""

from __future__ import annotations

import re

import pandas as pd

SNAPSHOT_COLUMNS = ["table", "element", "field", "value"]


def _says_nothing(column: str, readings: pd.DataFrame) -> bool:
    """Whether pandas made the column from row numbers, or from a separator at the end of each line."""
    return column in ("index", "unnamed: 0") or (column.startswith("unnamed: ") and bool(readings[column].isna().all()))


def _element_cell(element: object) -> object:
    """The end marker's empty cell makes pandas read a file's elements as floats. Text is for the center to judge."""
    if isinstance(element, float) and element % 1 > 0:
        raise ValueError(
            f"the element {element} is a name that pandas has read as a number, so it may have lost its last zeros; "
            'read the file with dtype={"element": str}'
        )
    return int(element) if isinstance(element, float) and element.is_integer() else element


def _numbers(cells: pd.Series) -> pd.Series:
    return pd.to_numeric(cells.astype("string").str.strip().astype(object), errors="coerce").astype(float)


def _could_be_three_digits(cell: object) -> bool:
    """As a number it has lost its leading zeros."""
    return re.fullmatch(r"\d{3}(\.\d*)?", cell.strip()) is not None if isinstance(cell, str) else True


def _has_point(cell: object) -> bool:
    return "." in cell if isinstance(cell, str) else isinstance(cell, float) and not cell.is_integer()


def _shows_its_form(cells: pd.Series) -> pd.Series:
    """Whether `_has_point` is certain. 104 and 104.00 give the same float, and the same nullable integer."""
    return cells.astype(object).map(lambda cell: isinstance(cell, str) or _has_point(cell)) | (cells.dtype == "int64")


def _refuse_split_numbers(typed: pd.DataFrame, columns: list[str]) -> None:
    """An unquoted comma, as in 1,104.00 or 233,8, moves the rest of a row on into a column of remarks. The center tells
    that by how a file spells its numbers and fills its rows, which a DataFrame has lost."""
    rows = typed.astype(object)
    for column in ("element", "value"):
        later = columns[columns.index(column) + 1 :]
        remark = next((each for each in later if each not in SNAPSHOT_COLUMNS), None)
        if remark is None or not (has_remark := _numbers(rows[remark]).notna()).any():
            continue
        whole, rest = _numbers(rows[column]), _numbers(rows[later[0]])
        is_status = rows["field"].astype("string").str.strip().str.lower().fillna("") == "status"
        suspects = has_remark & (whole % 1 == 0) & (rest >= 0) & ~(is_status.astype(bool) & (column == "value"))
        if column == "element" or (whole % 1 > 0).any():  # So no comma marks decimals.
            suspects &= whole.abs().between(1, 999) & (rest < 1000) & rows[later[0]].map(_could_be_three_digits)
            # Where every row has a remark, a split one has a cell too many for pandas.
            if (rows[remark].astype("string").fillna("") != "").all():
                has_point = rows[remark].map(_has_point)
                suspects &= ~(has_point.isin(has_point[has_remark & ~suspects]) & _shows_its_form(typed[remark]))
        if suspects.any():
            row = rows[suspects].iloc[0]
            raise ValueError(
                f"in the row {row.name}, {column} {row[column]} and {later[0]} {row[later[0]]} could be one number "
                f"that a comma has split; write numbers without commas, or drop the column '{remark}' if they are two"
            )


def snapshot_text(readings: pd.DataFrame, complete: bool) -> bytes:
    named = readings.rename(columns=lambda column: str(column).strip().lower())
    if missing := [column for column in SNAPSHOT_COLUMNS if column not in named]:
        raise ValueError(f"the DataFrame lacks the columns {', '.join(missing)}")
    # Other columns go along, so that the center refuses one that could change the meaning, such as a unit.
    others = [column for column in named if column not in SNAPSHOT_COLUMNS and not _says_nothing(column, named)]
    words = named[SNAPSHOT_COLUMNS].astype("string").fillna("").apply(lambda column: column.str.strip().str.lower())
    is_end = (words == ["end", "", "", ""]).all(axis="columns")
    # Sorting keeps each row's number in the file as its label.
    has_row_numbers = is_end.index.is_unique and pd.api.types.is_numeric_dtype(is_end.index)
    in_order = is_end.sort_index() if has_row_numbers else is_end
    if not (complete or is_end.iloc[-1:].any() or in_order.iloc[-1:].any()):
        raise ValueError(
            "the DataFrame's last row is not 'end,,,', so the file that it was read from may be cut off; "
            "if your program built it, or has checked it, pass complete=True"
        )
    rows = named.loc[~is_end, SNAPSHOT_COLUMNS + others]
    if named.columns.is_unique:  # The center refuses any other.
        _refuse_split_numbers(rows, [column for column in named if column in rows])
    rows = rows.assign(element=pd.Series(map(_element_cell, rows["element"]), index=rows.index, dtype=object))
    return f"{rows.to_csv(index=False)}end,,,\n".encode()
