if(EPOCHWALL_TESTS)
  find_package(ZLIB REQUIRED)
endif()
epochwall_component(pipeline DEPENDS epochwall_conntrack epochwall_lease epochwall_policy TEST_DEPENDS ZLIB::ZLIB)
