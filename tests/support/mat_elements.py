"""The parts of a MAT file of version 5 that SciPy does not write."""

import io
import struct

from scipy.io import savemat

INT8, UINT8, INT32, UINT32, MATRIX = 1, 2, 5, 6, 14
STRUCTURE_CLASS, UINT8_CLASS, OBJECT_CLASS = 2, 9, 17
HEADER_BYTES, FIELD_NAME_BYTES = 128, 32


def element(kind, content):
    return struct.pack("<2I", kind, len(content)) + content + bytes(-len(content) % 8)


def array(array_class, *parts):
    return element(MATRIX, element(UINT32, struct.pack("<2I", array_class, 0)) + b"".join(parts))


def lengths_and_name(columns, name):
    return element(INT32, struct.pack("<2i", 1, columns)) + element(INT8, name.encode())


def row_of_bytes(content):
    return array(UINT8_CLASS, lengths_and_name(len(content), ""), element(UINT8, content))


def matlab_table(name=""):
    """An object only points to its insides, which are at the end of the file."""
    names = (element(INT8, each.encode()) for each in (name, "MCOS", "table"))
    return array(OBJECT_CLASS, *names, row_of_bytes(bytes(24)))


def saved(variables):
    savemat(file := io.BytesIO(), variables)
    return file.getvalue()


def structure(name, fields):
    """Each field is an element, or a value for SciPy to write."""
    names = b"".join(each.encode().ljust(FIELD_NAME_BYTES, b"\0") for each in fields)
    values = [each if isinstance(each, bytes) else saved({"x": each})[HEADER_BYTES:] for each in fields.values()]
    name_length = struct.pack("<2Hi", INT32, 4, FIELD_NAME_BYTES)
    return array(STRUCTURE_CLASS, lengths_and_name(1, name), name_length, element(INT8, names), *values)
