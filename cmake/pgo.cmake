# Profile-guided optimization of the targets that are defined later (journal/cpu-per-tile.md).
# bench/train-profile records profile.tar.xz. A function that is absent from it, or has changed
# since, is compiled as usual.
set(DISKBOUND_PGO off CACHE STRING "off, generate, or use, which the Makefile selects")
if(DISKBOUND_PGO STREQUAL "off" OR DISKBOUND_SANITIZERS)
  return()
endif()

# Keeps directories out of the names of functions with internal linkage.
add_compile_options("SHELL:-mllvm -static-func-full-module-prefix=false")
if(DISKBOUND_PGO STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(DISKBOUND_PGO STREQUAL "use")
  set(archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  # The hash makes a new profile rebuild everything. The path is relative for ccache.
  file(MD5 ${archive} hash)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${PROJECT_BINARY_DIR}/profile-${hash})
  add_compile_options(-fprofile-use=profile-${hash}/diskbound.profdata -Wno-backend-plugin)
else()
  message(FATAL_ERROR "DISKBOUND_PGO is '${DISKBOUND_PGO}'; expected off, generate or use")
endif()
