"""Runs each scenario of scale_experiment with its defence and without it (defences.toml)."""

import argparse
import subprocess
import tempfile
from pathlib import Path

from substitution import VariantBuilder, load_variants


def main() -> None:
    variants = {variant.name: variant for variant in load_variants("defences.toml")}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", choices=variants, help="by default all")
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    builder = VariantBuilder(arguments.build_directory, "tests/mutation/scale_experiment")
    for name in [arguments.scenario] if arguments.scenario else variants:
        with tempfile.TemporaryDirectory() as directory:
            for title, program in [
                ("As built.", builder.program),
                (variants[name].description, builder.build(variants[name], Path(directory))),
            ]:
                print(f"\n{name}: {title}\n", flush=True)
                subprocess.run([program, name, str(arguments.seed)], check=True)


if __name__ == "__main__":
    main()
