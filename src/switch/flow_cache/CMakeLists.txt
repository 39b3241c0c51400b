# An experiment, so the installed programs need neither libbpf nor clang.
find_program(BPF_COMPILER clang-19)
pkg_check_modules(libbpf QUIET IMPORTED_TARGET libbpf>=1.1)
if(NOT EPOCHWALL_TESTS OR NOT BPF_COMPILER OR NOT libbpf_FOUND)
  return()
endif()

set(bpf_source ${CMAKE_CURRENT_SOURCE_DIR}/forwarding.bpf.cpp)
set(bpf_object ${CMAKE_CURRENT_BINARY_DIR}/forwarding.bpf.o)
add_custom_command(
  OUTPUT ${bpf_object}
  COMMAND ${BPF_COMPILER} --target=bpf -mcpu=v3 -std=c++20 -O2 -g -Wall -Werror -ffreestanding -fno-exceptions -fno-rtti
          -fno-strict-aliasing -I${PROJECT_SOURCE_DIR}/src -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${bpf_source} -o ${bpf_object}
  DEPENDS ${bpf_source} layout.h siphash.h)
set_source_files_properties(kernel_programs.cc PROPERTIES OBJECT_DEPENDS ${bpf_object}
                            COMPILE_DEFINITIONS EPOCHWALL_BPF_OBJECT="${bpf_object}")
epochwall_component(flow_cache PROGRAM epochwall-cached-switch DEVELOPMENT_ONLY DEPENDS epochwall_daemon PkgConfig::libbpf)
