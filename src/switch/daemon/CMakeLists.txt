if(EPOCHWALL_TESTS)
  find_package(ZLIB REQUIRED)
endif()
epochwall_component(daemon PROGRAM epochwall-switch DEPENDS epochwall_core epochwall_flow_log epochwall_io epochwall_keeper
                    TEST_DEPENDS ZLIB::ZLIB)
# Starts the code at the boundary of a huge page, in memory and in the file. See huge_pages.h.
target_link_options(epochwall-switch PRIVATE LINKER:-z,max-page-size=0x200000,-z,separate-code)
