pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
epochwall_component(etcd PROGRAM epochwall-etcd DEPENDS epochwall_common PkgConfig::nghttp2 TEST_DEPENDS epochwall_cluster)
