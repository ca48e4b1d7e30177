# The source tree and its build targets

## Problem

`src/` had 19 sibling directories in one globbed library, and a third of it was test infrastructure.
Nothing enforced a layer, and `file` included `directory` for one function.

## Enforcing dependencies

| option | result |
| --- | --- |
| One include directory of symbolic links per target | Not built. Diagnostics would name the links, and a dependency's own dependencies would be visible. |
| Clang module maps with `-fmodules-decluse` | Not built. Every system and library header needs an exemption. |
| A build step that compares each module's `#include` lines with its `USES` list | Chosen. On its first run it found a leftover include of `node/directory` in `node/file`. |

The step was first a source of the library itself. CMake then made it wait for the libraries of all
dependencies, so modules compiled one after another. It is now a target of its own.

The test infrastructure stays in the `diskbound` binary, because `disk-server`, `cluster`, `bench` and
`simulate` are documented commands of it. No module of `src/` can include it.

## Showing that nothing changed

The typed indexes, the move and the renaming of identifiers are one commit each. Seeds 0 to 999 give
the digest 5678662f9ed211f6 on all three and on the parent of the first. Mutants matched source text
exactly, which any reformatted line broke; they now ignore white space.

## Speed

The release against the tree after the data safety fixes and this restructuring (3cc2a31 and bba1f6c).
Three alternating runs on 32 cores, 64 nodes, flash, one cluster for all rows of a run:

| `diskbound bench` | release | now |
| --- | --- | --- |
| `publish --threads 16` | 20,026 to 20,845/s | 20,218 to 20,378/s |
| the same, unprivileged | 17,037 to 19,742/s | 17,454 to 19,793/s |
| `publish --layout flat` | 9,251 to 10,871/s | 9,400 to 10,729/s |
| `hot-directory`, create | 18,005 to 19,453/s | 17,902 to 19,392/s |
| `hot-directory`, unlink | 24,320 to 25,797/s | 24,185 to 25,807/s |
| `stream --size 2G`, write | 1.68 to 1.90 GB/s | 1.62 to 1.78 GB/s |
| the same, read | 1.13 to 1.27 GB/s | 1.17 to 1.26 GB/s |

All ranges overlap. The medians of the flat layout, the hot directory and the stream's write are 5 to 6% lower.
