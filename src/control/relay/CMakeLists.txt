epochwall_component(relay PROGRAM epochwall-relay DEPENDS epochwall_replication TEST_DEPENDS epochwall_cluster
                    TEST_SHARD_COUNT 8)

# glibc's allocator takes about a tenth of a relay's time: journal/relay-fan-out.md.
if(NOT EPOCHWALL_SANITIZE)
  target_link_libraries(epochwall-relay PRIVATE PkgConfig::jemalloc)
endif()
