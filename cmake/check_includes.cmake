# Fails if a source under DIRECTORY includes a project header whose module ALLOWED_PATTERN rejects.
file(GLOB_RECURSE files ${DIRECTORY}/*.cc ${DIRECTORY}/*.h)
foreach(file IN LISTS files)
  file(STRINGS ${file} includes REGEX "^#include \"")
  list(FILTER includes EXCLUDE REGEX "^#include \"(${ALLOWED_PATTERN})/")
  foreach(include IN LISTS includes)
    message(SEND_ERROR "${file}: ${include} is outside the modules that its add_module call USES")
  endforeach()
endforeach()
