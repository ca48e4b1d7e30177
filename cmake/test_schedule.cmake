# How ctest schedules the tests (journal/ci-schedule.md).

# `make test` gives ctest three slots per core, and a test's PROCESSORS property counts slots.
set(waiting_test_slot_count 2)
set(one_core_slot_count 3)
set(two_core_slot_count 6)
set(three_core_slot_count 9)
set(four_core_slot_count 12)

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
