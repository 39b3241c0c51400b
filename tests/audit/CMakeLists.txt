add_library(audit_clock_offset MODULE clock_offset.cc)
set_target_properties(audit_clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

# Fault scenarios on the in-memory fleet.
add_subdirectory(scenarios)
