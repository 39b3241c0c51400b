find_package(yaml-cpp REQUIRED)
epochwall_component(cluster DEPENDS epochwall_keeper epochwall_openstack epochwall_packet Boost::url yaml-cpp)
