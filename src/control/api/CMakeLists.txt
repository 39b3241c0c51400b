epochwall_component(api DEPENDS epochwall_common epochwall_packet epochwall_policy Boost::url TEST_SHARD_COUNT 4)

# The controller's allocator. With glibc's, a third of the benchmark's time is in malloc.
if(TARGET catalog_bench AND NOT EPOCHWALL_SANITIZE)
  target_link_libraries(catalog_bench PRIVATE PkgConfig::jemalloc)
endif()
