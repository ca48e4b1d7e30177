# The order of .ci/run's stages, which are targets of the top-level Makefile. Every stage runs even
# if an earlier one has failed, and the run then fails.
#
# The ctest runs have short timeouts, and overlap nothing. Builds, clang-tidy and the mutants run
# at the lowest priority on the cores that the guests and the package test leave idle.
FOREGROUND_STAGES = lint-format lint-shell lint-python test-programs test test-package test-lio \
  test-asan test-tsan test-fuzz
BACKGROUND_STAGES = asan-programs tsan-programs fuzz-programs lint-tidy test-mutation
STAGES = $(FOREGROUND_STAGES) $(BACKGROUND_STAGES)

START_TIME := $(shell date +%s)
ELAPSED_SECONDS = $$(($$(date +%s) - $(START_TIME)))
FAILURE_LIST := $(shell mktemp)

.PHONY: all $(STAGES)

all: $(STAGES)
	@failures=$$(xargs <$(FAILURE_LIST)); rm $(FAILURE_LIST); \
	  test -z "$$failures" || { echo "== FAILED after $(ELAPSED_SECONDS) s: $$failures"; exit 1; }; \
	  echo "== passed in $(ELAPSED_SECONDS) s"

test: test-programs
test-package test-lio: test
test-asan: test-package test-lio lint-tidy test-mutation
test-tsan: test-asan tsan-programs
test-fuzz: test-tsan fuzz-programs

asan-programs: test
tsan-programs: asan-programs
fuzz-programs: tsan-programs
lint-tidy: fuzz-programs
# Both run ninja in the same directory.
test-mutation: test-lio

$(BACKGROUND_STAGES): private STAGE_LAUNCHER = nice -n 19
# clang-tidy's stage configures its directory, which must not happen under a running build.
lint-tidy: private STAGE_OPTIONS = BUILD_DIRECTORY=build-tidy

# Without MAKEFLAGS, the top-level Makefile runs as it does when typed.
$(STAGES):
	@echo "== make $@ (at $(ELAPSED_SECONDS) s)"; \
	  env -u MAKEFLAGS -u MAKELEVEL $(STAGE_LAUNCHER) make $@ $(STAGE_OPTIONS) 2>&1 && result=passed || \
	    { result=FAILED; echo $@ >>$(FAILURE_LIST); }; \
	  echo "== $@ $$result (at $(ELAPSED_SECONDS) s)"
