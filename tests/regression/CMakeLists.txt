# The cases mostly wait for timeouts, so only the build without sanitizers runs them.
if(DISKBOUND_SANITIZERS)
  return()
endif()

find_package(Python3 3.11 REQUIRED)
configure_file(discover_cases.cmake.in discover_cases.cmake @ONLY)
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_BINARY_DIR}/discover_cases.cmake)

add_test(NAME regression.verdicts COMMAND ${Python3_EXECUTABLE} -B -m unittest test_verdicts
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
