find_package(ZLIB REQUIRED)
epochwall_component(core DEPENDS epochwall_pipeline epochwall_replication ZLIB::ZLIB TEST_DEPENDS epochwall_daemon)
