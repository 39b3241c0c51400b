epochwall_component(openstack DEPENDS epochwall_common Boost::url)
