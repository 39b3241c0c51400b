# Builds only what is installed.
add_custom_target(programs)

# epochwall_component(NAME [PROGRAM name [DEVELOPMENT_ONLY]] [DEPENDS library...] [TEST_DEPENDS library...])
#
# Builds the current directory and its subdirectories by file name:
#   main.cc     the program bin/PROGRAM, which is installed unless DEVELOPMENT_ONLY
#   *_test.cc   together, the GoogleTest program tests/NAME_test
#   *_bench.cc  each, a Google Benchmark program in benchmarks/
#   the rest    the static library epochwall_NAME
function(epochwall_component name)
  cmake_parse_arguments(ARG "DEVELOPMENT_ONLY" "PROGRAM" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  file(GLOB_RECURSE bench_sources CONFIGURE_DEPENDS *_bench.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_bench|/main)\\.cc$")

  set(library epochwall_${name})
  if(sources)
    add_library(${library} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(${library} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(${library} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(${library} ${scope} ${ARG_DEPENDS})

  if(ARG_PROGRAM)
    add_executable(${ARG_PROGRAM} main.cc)
    target_link_libraries(${ARG_PROGRAM} PRIVATE ${library})
    set_target_properties(${ARG_PROGRAM} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
    if(NOT ARG_DEVELOPMENT_ONLY)
      add_dependencies(programs ${ARG_PROGRAM})
      install(TARGETS ${ARG_PROGRAM})
    endif()
  endif()

  if(NOT EPOCHWALL_TESTS)
    return()
  endif()
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${library} ${ARG_TEST_DEPENDS} GTest::gmock GTest::gtest_main rapidcheck)
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
  foreach(source IN LISTS bench_sources)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE ${library} ${ARG_TEST_DEPENDS} benchmark::benchmark_main)
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
  endforeach()
endfunction()
