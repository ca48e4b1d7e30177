add_executable(ceiling_filesystem ceiling_filesystem/main.cc ceiling_filesystem/memory_filesystem.cc)
target_link_libraries(ceiling_filesystem PRIVATE diskbound_libraries)

add_executable(occupy_volume occupy_volume.cc)
target_link_libraries(occupy_volume PRIVATE diskbound_libraries)

add_executable(device_bench device_bench.cc)
target_link_libraries(device_bench PRIVATE diskbound_libraries)

add_executable(fsck_bench fsck_bench.cc ../tests/support/volume_builder.cc)
target_include_directories(fsck_bench PRIVATE ../tests)
target_link_libraries(fsck_bench PRIVATE diskbound_libraries)

add_executable(lab_load lab_load/block_store.cc lab_load/main.cc lab_load/report.cc
               lab_load/virtual_lun.cc lab_load/virtual_mount.cc lab_load/workload.cc)
target_link_libraries(lab_load PRIVATE diskbound_node_operations diskbound_tools_fsck)
target_link_options(lab_load PRIVATE LINKER:--wrap=XXH3_64bits_withSeed_dispatch)
if(NOT DISKBOUND_SANITIZERS)
  target_link_libraries(lab_load PRIVATE mimalloc)
endif()

set_target_properties(device_bench fsck_bench lab_load
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
