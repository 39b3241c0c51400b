epochwall_component(keeper PROGRAM epochwall-keeper DEPENDS epochwall_common)

# Each switch has a keeper, and shared libraries would be most of its memory.
set_target_properties(epochwall-keeper PROPERTIES LINK_LIBRARIES "")
target_sources(epochwall-keeper PRIVATE ../../common/file_descriptor.cc ../../common/local_socket.cc)
target_include_directories(epochwall-keeper PRIVATE ${PROJECT_SOURCE_DIR}/src)
if(NOT EPOCHWALL_SANITIZE)
  target_link_options(epochwall-keeper PRIVATE -static-libstdc++ -static-libgcc -Wl,--gc-sections)
endif()
