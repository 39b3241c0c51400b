pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
if(NOT grpc_VERSION MATCHES "^1\\.51\\.")
  message(FATAL_ERROR "gRPC is ${grpc_VERSION}; socket_binding.cc declares a private layout of 1.51. Compare it with "
                      "src/core/lib/iomgr/socket_mutator.h of this version, then allow the version here.")
endif()
epochwall_component(etcd PROGRAM epochwall-etcd DEPENDS epochwall_common PkgConfig::grpc)
