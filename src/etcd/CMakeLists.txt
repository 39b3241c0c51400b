pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
epochwall_component(etcd PROGRAM epochwall-etcd DEPENDS epochwall_common PkgConfig::grpc)
