epochwall_component(scale PROGRAM scale-bench DEVELOPMENT_ONLY DEPENDS epochwall_bench epochwall_backup epochwall_relay)

# Its leaves use the allocator of epochwall-relay.
if(NOT EPOCHWALL_SANITIZE)
  target_link_libraries(scale-bench PRIVATE PkgConfig::jemalloc)
endif()
