# Every proto/NAME.proto becomes "proto/NAME.pb.h" in the library epochwall_proto.
file(GLOB definitions CONFIGURE_DEPENDS *.proto)
foreach(definition IN LISTS definitions)
  cmake_path(GET definition STEM stem)
  add_custom_command(
    OUTPUT ${stem}.pb.cc ${stem}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR} ${definition}
    DEPENDS ${definition})
  list(APPEND sources ${stem}.pb.cc)
endforeach()
add_library(epochwall_proto STATIC ${sources})
target_include_directories(epochwall_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(epochwall_proto PUBLIC protobuf::libprotobuf)
