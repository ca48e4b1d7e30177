add_executable(ceiling_filesystem ceiling_filesystem/main.cc ceiling_filesystem/memory_filesystem.cc)
target_link_libraries(ceiling_filesystem PRIVATE diskbound_libraries)

add_executable(occupy_volume occupy_volume.cc)
target_link_libraries(occupy_volume PRIVATE diskbound_libraries)

add_executable(device_bench device_bench.cc)
target_link_libraries(device_bench PRIVATE diskbound_libraries)

add_executable(fsck_bench fsck_bench.cc ../tests/support/volume_builder.cc)
target_include_directories(fsck_bench PRIVATE ../tests)
target_link_libraries(fsck_bench PRIVATE diskbound_libraries)

set_target_properties(device_bench fsck_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
