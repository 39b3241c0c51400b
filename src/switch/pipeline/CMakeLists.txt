if(EPOCHWALL_TESTS)
  find_package(ZLIB REQUIRED)
endif()
epochwall_component(pipeline DEPENDS epochwall_ethernet epochwall_lease epochwall_replica TEST_DEPENDS ZLIB::ZLIB TEST_SHARD_COUNT 17)
