BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=

LIST_FILES = git ls-files -co --exclude-standard

ASAN_VARIABLES = BUILD_DIRECTORY=build-asan CMAKE_OPTIONS=-DDISKBOUND_SANITIZERS=address,undefined
TSAN_VARIABLES = BUILD_DIRECTORY=build-tsan CMAKE_OPTIONS=-DDISKBOUND_SANITIZERS=thread

.PHONY: all test-programs test format clean
.PHONY: asan-programs test-asan tsan-programs test-tsan
.PHONY: lint lint-format lint-shell lint-python lint-tidy

all: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target diskbound

test-programs: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY)

test: test-programs
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $$(nproc)

asan-programs:
	$(MAKE) test-programs $(ASAN_VARIABLES)

test-asan:
	$(MAKE) test $(ASAN_VARIABLES)

tsan-programs:
	$(MAKE) test-programs $(TSAN_VARIABLES)

test-tsan:
	TSAN_OPTIONS="halt_on_error=1 suppressions=$(CURDIR)/tests/tsan.supp" \
	  $(MAKE) test $(TSAN_VARIABLES)

FUZZ_SECONDS ?= 20
.PHONY: fuzz-programs test-fuzz test-mutation bench-defences

fuzz-programs:
	$(MAKE) build-fuzz/build.ninja BUILD_DIRECTORY=build-fuzz \
	  CMAKE_OPTIONS=-DDISKBOUND_SANITIZERS=address,undefined,fuzzer-no-link
	cmake --build build-fuzz --target fuzzers

test-fuzz: fuzz-programs
	tests/fuzz/run build-fuzz/tests/fuzz $(FUZZ_SECONDS)

test-mutation: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target simulated_tests
	python3 tests/mutation/check_mutants.py --build-directory $(BUILD_DIRECTORY) $(OPTIONS)

bench-defences: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target scale_experiment
	python3 tests/mutation/compare_defences.py --build-directory $(BUILD_DIRECTORY) $(OPTIONS)

GUEST_PROGRAMS = diskbound tests/device_shell tests/memory_backstore tests/node_load
.PHONY: guest-image test-lio test-system-mutation bench-peers

guest-image: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target $(notdir $(GUEST_PROGRAMS))
	tests/lio/build_image.sh $(BUILD_DIRECTORY)/guest-image $(addprefix $(BUILD_DIRECTORY)/,$(GUEST_PROGRAMS))

test-lio: guest-image
	GUEST_IMAGE_DIRECTORY=$(BUILD_DIRECTORY)/guest-image \
	  python3 -m unittest discover --verbose --start-directory tests/lio $(OPTIONS)

test-system-mutation: test-programs guest-image
	python3 tests/mutation/check_system_mutants.py --build-directory $(BUILD_DIRECTORY) $(OPTIONS)

bench-peers: guest-image
	PYTHONPATH=tests/lio python3 bench/peers/compare.py --build-directory $(BUILD_DIRECTORY) $(OPTIONS)

PREFIX ?= /usr/local
# mount(8) looks for helpers only in /sbin. A prefix other than the system's two stays self-contained.
MOUNT_HELPER_DIRECTORY ?= $(if $(filter /usr /usr/local,$(PREFIX)),,$(PREFIX))/sbin
SYSTEMD_UNIT_DIRECTORY ?= $(PREFIX)/lib/systemd/system
# Debian's Python searches these two directories.
PYTHON_VERSION ?= $(or $(shell python3 -c 'import sys; print("%d.%d" % sys.version_info[:2])'),3)
PYTHON_DIRECTORY ?= $(PREFIX)/lib/python$(if $(filter /usr,$(PREFIX)),3,$(PYTHON_VERSION))/dist-packages
.PHONY: install package test-package

install: all
	DESTDIR="$(DESTDIR)" PREFIX="$(PREFIX)" MOUNT_HELPER_DIRECTORY="$(MOUNT_HELPER_DIRECTORY)" \
	  SYSTEMD_UNIT_DIRECTORY="$(SYSTEMD_UNIT_DIRECTORY)" PYTHON_DIRECTORY="$(PYTHON_DIRECTORY)" \
	  packaging/install $(BUILD_DIRECTORY)/diskbound

# Packages the binary that `make test` tests, as $(BUILD_DIRECTORY)/diskbound_VERSION_ARCH.deb.
package: all
	dh_clean
	DEB_RULES_REQUIRES_ROOT=no PACKAGE_DIRECTORY=$(BUILD_DIRECTORY) debian/rules binary
	dh_clean

test-package:
	tests/package/run

lint: lint-format lint-shell lint-python lint-tidy

lint-format:
	$(LIST_FILES) '*.cc' '*.h' | xargs clang-format-19 --dry-run --Werror

lint-shell:
	git grep --untracked -lE '^#(!.*(/|env )(ba)?sh\b| shellcheck shell=)' ':!*.md' | \
	  xargs shellcheck --external-sources --source-path=SCRIPTDIR

lint-python:
	$(LIST_FILES) '*.py' | xargs -r ruff check
	$(LIST_FILES) '*.py' ':!tests/' | MYPYPATH=tests/lio xargs -r mypy --strict

# Configuring again adds new source files to compile_commands.json. Unlike version 19, clang-tidy 22
# does not run its checks over system headers, which took two thirds of the time.
lint-tidy: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target rebuild_cache
	$(LIST_FILES) '*.cc' | xargs ls -S | \
	  xargs -n 1 -P $$(nproc) clang-tidy-22 --quiet -p $(BUILD_DIRECTORY)

format:
	$(LIST_FILES) '*.cc' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf $(BUILD_DIRECTORY) build-asan build-tsan build-fuzz build-tidy build-cache

$(BUILD_DIRECTORY)/build.ninja:
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 -DDISKBOUND_PGO=use \
	  $(CMAKE_OPTIONS)
