find_package(Python3 3.11 REQUIRED)

add_library(iscsi_preload MODULE iscsi_preload.cc)
target_link_libraries(iscsi_preload PRIVATE iscsi)
# The programs that a node starts inherit the library, and have no sanitizer runtime.
target_compile_options(iscsi_preload PRIVATE -fno-sanitize=all)
target_link_options(iscsi_preload PRIVATE -fno-sanitize=all)

add_test(NAME istgt COMMAND ${test_launcher} ${Python3_EXECUTABLE} -B -m unittest --verbose test_istgt
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(istgt PROPERTIES PROCESSORS ${busy_test_slot_count} TIMEOUT 900)
set_property(TEST istgt PROPERTY ENVIRONMENT
  DISKBOUND_BINARY=$<TARGET_FILE:diskbound>
  ISCSI_PRELOAD_LIBRARY=$<TARGET_FILE:iscsi_preload>
  NODE_LOAD_BINARY=$<TARGET_FILE:node_load>
  PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/history)
