#!/usr/bin/env python3
"""Runs the scenarios of tree removal, with the options of run_regressions.py. See README.md."""

import importlib
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "regression"))

import run_regressions

if __name__ == "__main__":
    if len(sys.argv) < 2 or not sys.argv[1].startswith(("load.", "trees.")):
        sys.exit(
            "the first argument must be a prefix that starts with `load.` or `trees.`"
        )
    for module_name in ("removal_load", "spilled_trees"):
        importlib.import_module(module_name)
    sys.exit(run_regressions.main())
