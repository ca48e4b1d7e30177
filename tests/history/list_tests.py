"""Prints the id of each test method in this directory, for ctest."""

import importlib
import pathlib
import unittest

for path in sorted(pathlib.Path(__file__).parent.glob("test_*.py")):
    module = importlib.import_module(path.stem)
    for class_suite in unittest.defaultTestLoader.loadTestsFromModule(module):
        for test in class_suite:
            print(test.id())
