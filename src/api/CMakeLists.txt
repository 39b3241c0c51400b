epochwall_component(api DEPENDS epochwall_common epochwall_packet Boost::url TEST_DEPENDS epochwall_policy)
