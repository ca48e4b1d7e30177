"""Injects each defect of system_tests.toml in the real programs, and runs the test that it names."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from check_mutants import TIMEOUT_SECONDS, find_failure, print_verdict
from substitution import TABLE_DIRECTORY, Variant, VariantBuilder, load_variants

HISTORY_DIRECTORY = TABLE_DIRECTORY.parent / "history"
LIO_DIRECTORY = TABLE_DIRECTORY.parent / "lio"


def run_program_test(build_directory: Path, variant: Variant, directory: Path) -> str | None:
    binary = VariantBuilder(build_directory, "diskbound").build(variant, directory)
    environment = {
        "DISKBOUND_BINARY": str(binary),
        "GTEST_FILTER": f"ProgramsTest.*/{variant.test_name}",
    }
    return find_failure(build_directory / "tests/diskbound_tests", environment)


def run_python_test(directory: Path, test_name: str, environment: dict[str, str]) -> str | None:
    result = subprocess.run(
        [sys.executable, "-m", "unittest", "discover", "-k", test_name],
        cwd=directory,
        env=os.environ | environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        check=False,
    )
    # Guests that do not boot say nothing about the defect.
    if "\nRan 1 test " not in result.stderr:
        raise SystemExit(f"{test_name} did not run:\n{result.stderr}")
    if result.returncode == 0:
        return None
    return f"{test_name}: {re.findall(r'(?m)^[A-Za-z.]+(?:Error|Expired): .*', result.stderr)[0][:200]}"


def run_lio_test(build_directory: Path, variant: Variant, directory: Path) -> str | None:
    programs = [
        VariantBuilder(build_directory, target).build(variant, directory)
        for target in ("diskbound", "tests/device_shell")
    ]
    programs += [build_directory / "tests" / name for name in ("memory_backstore", "node_load")]
    (directory / "unpacked").symlink_to(build_directory / "guest-image/unpacked")
    subprocess.run([LIO_DIRECTORY / "build_image.sh", directory, *programs], check=True)
    environment = {"GUEST_IMAGE_DIRECTORY": str(directory)}
    return run_python_test(LIO_DIRECTORY, variant.test_name, environment)


def run_history_test(build_directory: Path, variant: Variant, directory: Path) -> str | None:
    binary = VariantBuilder(build_directory, "diskbound").build(variant, directory)
    test_name = variant.test_name.removeprefix("history.")
    return run_python_test(HISTORY_DIRECTORY, test_name, {"DISKBOUND_BINARY": str(binary)})


def run_test(build_directory: Path, variant: Variant) -> str | None:
    """Returns the test's failure, or None if it passes."""
    run = run_lio_test if variant.test_name.startswith("test_") else run_program_test
    if variant.test_name.startswith("history."):
        run = run_history_test
    with tempfile.TemporaryDirectory() as directory:
        return run(build_directory, variant, Path(directory))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the defects to inject; by default all")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    mutants = load_variants("system_tests.toml", arguments.names)
    caught_count = 0
    for mutant in mutants:
        if failure := run_test(build_directory, Variant("unchanged", "", {}, mutant.test_name)):
            raise SystemExit(f"the unchanged sources fail: {failure}")
        failure = run_test(build_directory, mutant)
        print_verdict(mutant, failure)
        caught_count += failure is not None
    print(f"{caught_count} of {len(mutants)} mutants caught")
    raise SystemExit(0 if caught_count == len(mutants) else 1)


if __name__ == "__main__":
    main()
