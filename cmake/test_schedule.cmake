# How ctest schedules the tests (journal/ci-schedule.md).

# `make test` gives ctest three slots per core, and a test's PROCESSORS property counts slots.
set(one_core_slot_count 3)
# Tests with real mounts lose their leases if they lack CPU time, and sanitized nodes need more.
if(DISKBOUND_SANITIZERS)
  set(waiting_test_slot_count 3)
  set(busy_test_slot_count 10)
  set(fault_history_slot_count 13)
  set(coherence_slot_count 16)
else()
  set(waiting_test_slot_count 2)
  set(busy_test_slot_count 6)
  set(fault_history_slot_count 9)
  set(coherence_slot_count 12)
  set(busy_case_slot_count 12)
endif()

# ctest starts the longest tests first. This gives it their durations before its first run;
# `make test-durations` updates them.
string(MAKE_C_IDENTIFIER "${DISKBOUND_SANITIZERS}" build_name)
if(NOT build_name)
  set(build_name default)
endif()
set(durations_file ${PROJECT_SOURCE_DIR}/tests/ci/durations/${build_name}.txt)
if(EXISTS ${durations_file})
  configure_file(${durations_file} Testing/Temporary/CTestCostData.txt COPYONLY)
endif()
