cmake_minimum_required(VERSION 3.25)
project(diskbound VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(DISKBOUND_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

add_compile_options(-O2 -g1 -Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
add_link_options(-fuse-ld=lld-19 LINKER:--as-needed,-z,now)
# Otherwise each file's include order picks Asio's allocator, and memory from new can reach free.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(DISKBOUND_SANITIZERS)
  add_compile_options(-fsanitize=${DISKBOUND_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${DISKBOUND_SANITIZERS})
endif()

# In a sanitizer build, compiles the sources of `target` as one translation unit per directory, so
# that headers and templates are compiled once (journal/ci-schedule.md). A name in an unnamed
# namespace must therefore be unique in its directory.
function(combine_sources_by_directory target)
  if(NOT DISKBOUND_SANITIZERS)
    return()
  endif()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR} ${source})
    cmake_path(GET path PARENT_PATH directory)
    string(MAKE_C_IDENTIFIER ${directory} group)
    set_property(SOURCE ${source} PROPERTY UNITY_GROUP ${group})
  endforeach()
endfunction()

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS src/*.cc)
file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cc)
list(REMOVE_ITEM library_sources ${cli_sources})

add_library(diskbound_library STATIC ${library_sources})
combine_sources_by_directory(diskbound_library)
target_include_directories(diskbound_library PUBLIC src)
target_link_libraries(diskbound_library PUBLIC
  absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::strings absl::time
  fmt::fmt spdlog::spdlog Threads::Threads PkgConfig::fuse3 PkgConfig::sodium PkgConfig::xxhash)

add_executable(diskbound ${cli_sources})
combine_sources_by_directory(diskbound)
target_link_libraries(diskbound PRIVATE diskbound_library)
# glibc returns freed data buffers to the kernel, and a stream then faults them in again.
if(NOT DISKBOUND_SANITIZERS)
  target_link_libraries(diskbound PRIVATE mimalloc)
endif()
target_compile_definitions(diskbound PRIVATE DISKBOUND_VERSION="${PROJECT_VERSION}")

add_executable(device_bench bench/device_bench.cc)
target_link_libraries(device_bench PRIVATE diskbound_library)

add_executable(fsck_bench bench/fsck_bench.cc tests/support/volume_builder.cc)
target_include_directories(fsck_bench PRIVATE tests)
target_link_libraries(fsck_bench PRIVATE diskbound_library)

enable_testing()
add_subdirectory(bench)
add_subdirectory(tests)
add_subdirectory(spec)
