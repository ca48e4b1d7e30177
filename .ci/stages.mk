# The order of .ci/run's stages, which are targets of the top-level Makefile. Every stage runs even
# if an earlier one has failed, and the run then fails. journal/ci-schedule.md has the measurements.
#
# The ctest runs have short timeouts, so they come last and overlap nothing. Before them, the
# background stages run at the lowest priority on the cores that the foreground stages leave idle.
FOREGROUND_STAGES = lint-format lint-shell lint-python test-programs test-lio test-sendfile \
  test-package
BACKGROUND_STAGES = lint-tidy asan-programs tsan-programs test-mutation
CTEST_STAGES = test test-asan test-tsan
STAGES = $(FOREGROUND_STAGES) $(BACKGROUND_STAGES) $(CTEST_STAGES)

SCRIPT_DIRECTORY := $(dir $(lastword $(MAKEFILE_LIST)))
export LOG_DIRECTORY = build-logs
export START_TIME := $(shell date +%s)

.PHONY: all clear-logs $(STAGES)

all: $(STAGES)
	@$(SCRIPT_DIRECTORY)print-summary

test-lio test-sendfile test-package asan-programs: test-programs
# Two stages compile at a time, so that one uses the cores that the end of the other leaves idle.
tsan-programs: lint-tidy
test-mutation: test-programs tsan-programs
test: $(FOREGROUND_STAGES) $(BACKGROUND_STAGES)
test-asan: test
test-tsan: test-asan

$(BACKGROUND_STAGES): private STAGE_LAUNCHER = nice -n 19

$(STAGES): clear-logs
	@$(STAGE_LAUNCHER) $(SCRIPT_DIRECTORY)run-stage $@

clear-logs:
	@rm -rf $(LOG_DIRECTORY)
	@mkdir $(LOG_DIRECTORY)
