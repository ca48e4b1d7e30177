find_package(Python3 3.11 REQUIRED)

add_test(NAME coherence.cases COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/run_cases.py)
set_tests_properties(coherence.cases PROPERTIES
  ENVIRONMENT DISKBOUND_BINARY=$<TARGET_FILE:diskbound> PROCESSORS 2 TIMEOUT 900)
