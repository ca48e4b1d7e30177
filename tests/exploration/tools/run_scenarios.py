#!/usr/bin/env python3
"""Runs seeded scenarios of the operator's tools on real mounts. See README.md."""

import argparse
import functools
import pathlib
import random
import sys

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "regression"))

import run_regressions
from backup_scenario import BackupScenario
from churn_scenario import ChurnScenario
from diff_scenario import DiffScenario
from harness import CASES, Case
from interrupted_repair_scenario import InterruptedRepairScenario
from load_scenario import LoadScenario
from loaded_repair_scenario import LoadedRepairScenario
from repair_scenario import RepairScenario
from series_scenario import SeriesScenario
from soak_scenario import SoakScenario
from upgrade_scenario import UpgradeScenario

SCENARIOS = {
    "series": SeriesScenario,
    "load": LoadScenario,
    "backup": BackupScenario,
    "repair": RepairScenario,
    "interrupted-repair": InterruptedRepairScenario,
    "loaded-repair": LoadedRepairScenario,
    "diff": DiffScenario,
    "churn": ChurnScenario,
    "soak": SoakScenario,
    "upgrade": UpgradeScenario,
}


def run_seed(scenario_type, seed, settings, cluster):
    vars(cluster.options).update(vars(settings))
    scenario = scenario_type(cluster, random.Random(seed))
    try:
        scenario.run_scenario()
    finally:
        print(f"counts of seed {seed}: {dict(scenario.counts)}", flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options are those of run_regressions.py."
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=10)
    parser.add_argument("--image", help="for series: upgrade tests/format/IMAGE.img.gz")
    parser.add_argument("--old-binary", help="for backup, repair, churn and upgrade: a release")
    parser.add_argument("--first-binary", help="for churn and upgrade: an earlier format")
    parser.add_argument("--damage-other-blocks", action="store_true", help="for repair")
    parser.add_argument("--features", help="for churn: comma-separated; default: by the seed")
    settings, other_arguments = parser.parse_known_args()
    for seed in range(settings.first_seed, settings.first_seed + settings.seed_count):
        function = functools.partial(run_seed, SCENARIOS[settings.scenario], seed, settings)
        CASES[f"exploration.{settings.scenario}.{seed}"] = Case(function, None)
    sys.argv[1:] = ["exploration.", *other_arguments]
    return run_regressions.main()


if __name__ == "__main__":
    sys.exit(main())
