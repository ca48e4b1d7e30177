"""Removes each rule in safety_rules/ in turn, and shows the first test or seed that fails."""

import argparse
import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from substitution import Variant, VariantBuilder, load_variants

TIMEOUT_SECONDS = 900


def find_failure(program: Path, environment: dict[str, str]) -> str | None:
    """Returns the first failing test and its message. A timeout is an error, not a failure."""
    result = subprocess.run(
        [program, "--gtest_fail_fast"],
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=TIMEOUT_SECONDS,
        check=False,
    )
    if result.returncode == 0:
        return None
    # A test that crashes the process is the last one that started.
    output = result.stdout.split("[  FAILED  ]")[0].rpartition("[ RUN      ] ")[2]
    test_name, _, message = output.partition("\n")
    message = re.sub(r"(?m)^\[.*\] \[(info|warning)\] .*$", "", message)
    message = message.partition("which failed with: ")[2] or message
    message = " ".join(re.sub(r"/\S*/(?=\w+\.(cc|h):)", "", message).split())
    return f"{test_name}: {message[:200] or f'exit status {result.returncode}'}"


def print_verdict(mutant: Variant, failure: str | None) -> None:
    verdict = f"caught by {failure}" if failure else "SURVIVED"
    print(f"{mutant.name}: {mutant.description}\n    {verdict}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the rules to remove; by default all")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    mutants = load_variants("safety_rules/*.toml", arguments.names)
    builder = VariantBuilder(arguments.build_directory, "tests/mutation/simulated_tests")

    def run_shard(index: int) -> str | None:
        shard = {"GTEST_TOTAL_SHARDS": str(arguments.jobs), "GTEST_SHARD_INDEX": str(index)}
        return find_failure(builder.program, shard)

    def is_caught(mutant: Variant) -> bool:
        with tempfile.TemporaryDirectory() as directory:
            failure = find_failure(builder.build(mutant, Path(directory)), {})
        print_verdict(mutant, failure)
        return failure is not None

    with ThreadPoolExecutor(arguments.jobs) as pool:
        if failures := list(filter(None, pool.map(run_shard, range(arguments.jobs)))):
            raise SystemExit("the unchanged sources fail:\n" + "\n".join(failures))
        print("the unchanged sources pass", flush=True)
        results = list(pool.map(is_caught, mutants))
    print(f"{sum(results)} of {len(results)} mutants caught")
    raise SystemExit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
