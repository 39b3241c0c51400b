find_package(ZLIB REQUIRED)
epochwall_component(flow_log DEPENDS epochwall_pipeline ZLIB::ZLIB)
