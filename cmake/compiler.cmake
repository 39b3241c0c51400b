set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
# -g1 gives line numbers in stack traces and profiles at little build cost.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fstack-protector-strong)
# Later versions mangle the names of some templates differently from the GCC that built Debian's Abseil.
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 18)
  add_compile_options(-fclang-abi-compat=17)
endif()
# With the generic tuning, GCC clears and copies a packet's small structures with REP STOS and REP MOVS, which take
# about 10 ns to start. This adds no instruction set. See journal/packet-costs.md.
set(packet_path_options -mtune=skylake)
add_link_options(-Wl,--as-needed)
add_compile_definitions(EPOCHWALL_VERSION="${PROJECT_VERSION}")
if(EPOCHWALL_SANITIZE)
  add_compile_options(-O1 -fsanitize=${EPOCHWALL_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${EPOCHWALL_SANITIZE})
endif()
