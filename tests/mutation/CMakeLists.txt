# The programs that substitution.py links again with changed sources.

# The node's tests, except those that run the diskbound binary, which a mutant does not change.
set(test_patterns session simulator filesystem file allocator directory membership transaction volume)
list(TRANSFORM test_patterns REPLACE ".+" "${PROJECT_SOURCE_DIR}/tests/\\0/*_test.cc")
file(GLOB node_test_sources CONFIGURE_DEPENDS ${test_patterns})
foreach(source IN LISTS node_test_sources)
  file(STRINGS ${source} binary_includes REGEX "^#include \"support/(run_diskbound|cluster_fixture)")
  if(binary_includes)
    list(REMOVE_ITEM node_test_sources ${source})
  endif()
endforeach()

set(scsi_test_sources durability reservations shared_registration)
list(TRANSFORM scsi_test_sources REPLACE ".+" "${PROJECT_SOURCE_DIR}/tests/device/scsi/\\0_test.cc")

add_executable(simulated_tests EXCLUDE_FROM_ALL
  ${scsi_test_sources} safety_rules_test.cc ${node_test_sources} seeds.cc ${support_sources})
# With the options of diskbound_tests, ccache supplies the objects that both programs have.
foreach(property COMPILE_DEFINITIONS INCLUDE_DIRECTORIES LINK_LIBRARIES)
  get_target_property(value diskbound_tests ${property})
  set_property(TARGET simulated_tests PROPERTY ${property} ${value})
endforeach()

add_executable(scale_experiment EXCLUDE_FROM_ALL scale_experiment.cc)
target_link_libraries(scale_experiment PRIVATE diskbound_library)

add_test(NAME SubstitutionsApply COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/substitution.py)
