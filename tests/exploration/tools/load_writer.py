"""Publishes and removes files until it is killed. Arguments: DIRECTORY WRITER_NAME HISTORY_PATH."""

import contextlib
import itertools
import os
import random
import sys
import time

MAX_FILE_COUNT = 40


def generate_contents(name):
    generator = random.Random(name)
    return generator.randbytes(generator.choice([10, 5000, 40_000, 400_000]))


def publish_file(directory, name):
    path = f"{directory}/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(f"{path}.tmp", "wb") as file:
        file.write(generate_contents(name))
    os.rename(f"{path}.tmp", path)


def main():
    directory, writer_name, history_path = sys.argv[1:]
    history = os.open(history_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    names = []
    for index in itertools.count():
        time.sleep(0.01)
        with contextlib.suppress(OSError):
            name = f"d{random.randrange(4)}/{writer_name}-{index}.tile"
            publish_file(directory, name)
            os.write(history, f"published {name}\n".encode())
            names.append(name)
            if len(names) > MAX_FILE_COUNT:
                name = names.pop(random.randrange(len(names)))
                os.write(history, f"removing {name}\n".encode())
                os.unlink(f"{directory}/{name}")
                os.write(history, f"removed {name}\n".encode())


if __name__ == "__main__":
    main()
