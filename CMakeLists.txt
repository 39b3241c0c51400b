cmake_minimum_required(VERSION 3.25)
project(epochwall VERSION 0.5.0 LANGUAGES C CXX)

option(EPOCHWALL_TESTS "Build unit tests, the simulator and microbenchmarks" ON)
set(EPOCHWALL_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(GNUInstallDirs)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

add_subdirectory(proto)
file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt src/*/*/CMakeLists.txt bench/CMakeLists.txt
     packaging/CMakeLists.txt)
if(EPOCHWALL_TESTS)
  enable_testing()
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
  list(APPEND component_lists ${test_lists})
endif()
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
