find_package(Python3 3.11 REQUIRED)

set(runner ${test_launcher} ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/run_cases.py)
add_test(NAME coherence.cases COMMAND ${runner})
add_test(NAME coherence.cases_with_read_leases COMMAND ${runner} -o read_leases=on)
set_tests_properties(coherence.cases coherence.cases_with_read_leases PROPERTIES
  ENVIRONMENT DISKBOUND_BINARY=$<TARGET_FILE:diskbound> PROCESSORS ${coherence_slot_count} TIMEOUT 1800)
