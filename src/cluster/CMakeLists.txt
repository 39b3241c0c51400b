find_package(yaml-cpp REQUIRED)
epochwall_component(cluster DEPENDS epochwall_common yaml-cpp)
