find_package(yaml-cpp REQUIRED)
epochwall_component(client DEPENDS epochwall_api epochwall_cluster Boost::url yaml-cpp)
