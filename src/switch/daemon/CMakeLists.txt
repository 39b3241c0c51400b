if(EPOCHWALL_TESTS)
  find_package(ZLIB REQUIRED)
endif()
epochwall_component(daemon PROGRAM epochwall-switch DEPENDS epochwall_core epochwall_flow_log epochwall_io epochwall_keeper
                    TEST_DEPENDS ZLIB::ZLIB)
