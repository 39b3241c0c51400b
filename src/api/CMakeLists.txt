epochwall_component(api DEPENDS epochwall_common Boost::url)
