"""File contents that identify their write, so that any other bytes are detected."""

import hashlib
import os
import random

HOLE = 0
# The value of bytes that no client wrote.
CORRUPT = -1
FILE_SIZES = (8, 100, 4096, 4097, 9000, 20_000) * 10 + (
    140_000,
    140_000,
    300_000,
    1_100_000,
)
SCENE_SIZES = (1_500_000, 2 << 20, 3_000_001, 9_000_000)


def generate_value():
    return random.getrandbits(52) + 2


def encode_value(value, size):
    header = value.to_bytes(8, "little")
    return header + hashlib.shake_128(header).digest(size - len(header))


def encode_file(value, sizes=FILE_SIZES):
    return encode_value(value, sizes[value % len(sizes)])


def decode_file(data, sizes=FILE_SIZES):
    value = int.from_bytes(data[:8], "little")
    return value if value != HOLE and data == encode_file(value, sizes) else CORRUPT


def decode_cell(data, cell_size):
    value = int.from_bytes(data[:8], "little")
    expected = bytes(cell_size) if value == HOLE else encode_value(value, cell_size)
    return value if data == expected else CORRUPT


def decode_cells(data, cell_size):
    offsets = range(0, len(data), cell_size)
    return [
        decode_cell(data[offset : offset + cell_size], cell_size) for offset in offsets
    ]


def read_all(descriptor):
    return b"".join(iter(lambda: os.read(descriptor, 1 << 18), b""))


def write_all(descriptor, data):
    while data:
        data = data[os.write(descriptor, data) :]
