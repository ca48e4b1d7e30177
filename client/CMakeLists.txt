# libdiskbound, the client library. `diskbound bench` and the tests link the static copy.

add_library(diskbound_client STATIC publisher.cc)
target_link_libraries(diskbound_libraries INTERFACE diskbound_client)

add_library(diskbound_shared_client SHARED publisher.cc)
# Programs without a sanitizer's runtime load it, and it needs only the C library.
target_compile_options(diskbound_shared_client PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(diskbound_shared_client PRIVATE -fno-sanitize=all)
set_target_properties(diskbound_shared_client PROPERTIES
  OUTPUT_NAME diskbound SOVERSION 1 LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
