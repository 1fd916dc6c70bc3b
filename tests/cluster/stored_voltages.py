"""Changes a voltage inside a PackedResults blob. The coder is that of src/grid/stored/packed_numbers.cpp."""

import struct
from itertools import accumulate

VM, TIE_FLAGS, INTEGERS = 102, 104, 4
UNIT_PU = 2**-28
LEAST_STATE = 1 << 31


def read_varint(data):
    value = shift = 0
    while (byte := data.pop(0)) >= 128:
        value, shift = value | (byte - 128) << shift, shift + 7
    return value | byte << shift


def varint(value):
    return bytes([value]) if value < 128 else bytes([128 | value & 127]) + varint(value >> 7)


def fields(message):
    """Of a message that has only varints and fields with a length, none of them twice."""
    data, found = bytearray(message), {}
    while data:
        tag, value = read_varint(data), read_varint(data)
        found[tag >> 3] = bytes(data.pop(0) for _ in range(value)) if tag & 7 else value
    return found


def message(found):
    return b"".join(
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in found.items()
    )


def pieces(length):
    return [(done, min(24, length - 1 - done)) for done in range(0, length - 1, 24)]


def unpack(column):
    words, table, frequencies = [word for (word,) in struct.iter_unpack("<I", column[4])], bytearray(column[3]), []
    while table:
        frequencies.append(read_varint(table))
    starts = [0, *accumulate(frequencies)]
    state = words.pop() << 32 | words.pop()

    def take(start, frequency, bits):
        nonlocal state
        state = frequency * (state >> bits) + state % (1 << bits) - start
        state = state if state >= LEAST_STATE else state << 32 | words.pop()

    for _ in range(column[1]):
        symbol = sum(start <= state % 4096 for start in starts) - 1
        take(starts[symbol], frequencies[symbol], 12)
        length = column.get(2, 0) + symbol
        natural = 1 << length >> 1
        for done, bits in reversed(pieces(length)):
            natural |= (piece := state % (1 << bits)) << done
            take(piece, 1, bits)
        yield natural if 5 not in column else ~(natural >> 1) if natural & 1 else natural >> 1


def pack(values):
    """With equal frequencies for all lengths."""
    state, words = LEAST_STATE, []
    for value in reversed(values):
        natural = ~(2 * value) if value < 0 else 2 * value
        length = natural.bit_length()
        plain = [((natural >> done) % (1 << bits), 1, bits) for done, bits in pieces(length)]
        for start, frequency, bits in [*plain, (64 * length, 64, 12)]:
            if state >= (LEAST_STATE >> bits << 32) * frequency:
                words.append(state % (1 << 32))
                state >>= 32
            state = (state // frequency << bits) + state % frequency + start
    return {1: len(values), 3: bytes([64] * 64), 4: struct.pack(f"<{len(words)}IQ", *words, state), 5: 1}


def is_results(content):
    return content.startswith(b"\xa2\x06") and TIE_FLAGS not in fields(content)


def with_changed_voltage(content, position, change_pu):
    results = fields(content)
    series = fields(results[VM])
    steps = list(unpack(fields(series[INTEGERS])))
    steps[position] += round(change_pu / UNIT_PU)
    steps[position + 1] -= round(change_pu / UNIT_PU)
    return message(results | {VM: message(series | {INTEGERS: message(pack(steps))})})
