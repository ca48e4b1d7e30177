# The programs that substitution.py links again with changed sources.
add_executable(simulated_tests EXCLUDE_FROM_ALL
  safety_rules_test.cc
  ../session/eviction_test.cc
  ../session/heartbeat_test.cc
  ../session/space_pressure_test.cc
  ../session/volume_reserve_test.cc
  ../simulator/field_failure_test.cc
  ../simulator/duplicate_name_test.cc
  ../simulator/full_volume_test.cc
  ../simulator/interrupted_preemption_test.cc
  ../simulator/open_orphan_test.cc
  seeds.cc
  ../simulator/crash_point_test.cc
  ../simulator/bit_flip_test.cc)
target_include_directories(simulated_tests PRIVATE ..)
target_link_libraries(simulated_tests PRIVATE diskbound_library GTest::gmock GTest::gtest_main)

add_executable(scale_experiment EXCLUDE_FROM_ALL scale_experiment.cc)
target_link_libraries(scale_experiment PRIVATE diskbound_library)

add_test(NAME SubstitutionsApply COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/substitution.py)
