#!/usr/bin/env python3
"""Runs each load of this directory with the default lease period: about 8 minutes on six cores."""

import argparse
import os
import pathlib
import subprocess
import sys

from run_load import DIRECTORY, run_regressions

NODE_FAULTS = "--faults kill,stop,pause,evict,stall,cut"
JOBS = "run_contention.py --jobs --seconds 80 --nodes 3 --clients 6 --fault-interval 2"
# The loads of one phase run at the same time.
PHASES = [
    {
        "peak": "run_peak.py --nodes 6 --publishers 16 --seconds 100 --concurrent-faults 1 "
        f"--quota 3G {NODE_FAULTS}"
    },
    {
        "model": "run_load.py --seconds 90 --clients 6 --reservations",
        "contention": f"run_contention.py --seconds 100 --fault-interval 3 {NODE_FAULTS}",
        "waits": "run_waits.py --faults kill,pause,short_pause,stall,restart,two_nodes",
    },
    {
        "jobs": f"{JOBS} --faults kill,stop,pause,evict,helper,forced_unmount",
        "jobs_on_full_volume": f"{JOBS} --size 300M --faults fill",
        "waits_with_io_timeout": "run_waits.py --io-timeout 2 --reservations "
        "--faults outage,outage_caw,evict,late_resume,busy+children,stalled+stop",
    },
]


def start_load(name, command, options):
    program, *arguments = command.split()
    arguments += [options.output_directory / name, "--binary", options.binary]
    # The client library is beside the binary, unless the caller has chosen another one.
    environment = {"LD_LIBRARY_PATH": os.path.dirname(options.binary)} | os.environ
    with open(options.output_directory / f"{name}.txt", "w") as output:
        return subprocess.Popen(
            [DIRECTORY / program, *arguments], stdout=output, stderr=output, env=environment
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=pathlib.Path)
    parser.add_argument("--binary", type=os.path.abspath, default=run_regressions.BINARY)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    failed_names = []
    for phase in PHASES:
        processes = {name: start_load(name, command, options) for name, command in phase.items()}
        for name, process in processes.items():
            if process.wait() != 0:
                failed_names.append(name)
            output = (options.output_directory / f"{name}.txt").read_text()
            print(f"## {name}\n{output}", flush=True)
    print("failed loads:", failed_names)
    return bool(failed_names)


if __name__ == "__main__":
    sys.exit(main())
