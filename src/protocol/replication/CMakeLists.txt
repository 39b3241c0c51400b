pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
epochwall_component(replication DEPENDS PkgConfig::zstd epochwall_common epochwall_lease epochwall_policy absl::cord)
