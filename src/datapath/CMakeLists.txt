if(EPOCHWALL_TESTS)
  find_package(ZLIB REQUIRED)
endif()
epochwall_component(datapath DEPENDS epochwall_conntrack epochwall_lease epochwall_policy TEST_DEPENDS ZLIB::ZLIB)
