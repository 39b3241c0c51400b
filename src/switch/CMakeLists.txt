find_package(ZLIB REQUIRED)
epochwall_component(switch PROGRAM epochwall-switch DEPENDS epochwall_datapath epochwall_replication ZLIB::ZLIB)
