# Builds only what is installed.
add_custom_target(programs)

# epochwall_component(NAME [PROGRAM name [DEVELOPMENT_ONLY]] [DEPENDS library...] [TEST_DEPENDS library...]
#                     [TEST_SHARD_COUNT count])
#
# Builds the current directory and its subdirectories by file name:
#   main.cc     the program bin/PROGRAM, which is installed unless DEVELOPMENT_ONLY
#   *_test.cc   together, the GoogleTest program tests/NAME_test, which CTest runs in TEST_SHARD_COUNT parts
#   *_bench.cc  each, a Google Benchmark program in benchmarks/
#   the rest    the static library epochwall_NAME
function(epochwall_component name)
  cmake_parse_arguments(ARG "DEVELOPMENT_ONLY" "PROGRAM;TEST_SHARD_COUNT" "DEPENDS;TEST_DEPENDS" ${ARGN})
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
    if(ARG_TEST_SHARD_COUNT)
      math(EXPR last_index "${ARG_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_${index} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
        set_tests_properties(${name}_${index} PROPERTIES
                             ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    endif()
  endif()
  foreach(source IN LISTS bench_sources)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE ${library} ${ARG_TEST_DEPENDS} benchmark::benchmark_main)
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/benchmarks)
  endforeach()
endfunction()
