# `make fuzz` builds these with DISKBOUND_SANITIZERS=address,undefined,fuzzer-no-link. Replaying the
# corpus needs no coverage, so `make test-asan` does that.
add_custom_target(fuzzers)
foreach(name archive client format server volume)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ..)
  target_link_libraries(${name}_fuzzer PRIVATE diskbound_testing_simulator)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
  if(DISKBOUND_SANITIZERS MATCHES address)
    set_target_properties(${name}_fuzzer PROPERTIES EXCLUDE_FROM_ALL OFF)
    add_test(NAME fuzz.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replay
             $<TARGET_FILE:${name}_fuzzer> ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name}.tar.xz)
    set_tests_properties(fuzz.${name} PROPERTIES PROCESSORS ${one_core_slot_count} TIMEOUT 900)
  endif()
endforeach()
target_link_libraries(archive_fuzzer PRIVATE diskbound_tools_backup)
target_sources(volume_fuzzer PRIVATE sample_volume.cc)
