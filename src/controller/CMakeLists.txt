epochwall_component(controller PROGRAM epochwall-controller DEPENDS epochwall_sequencer epochwall_etcd Boost::url
  TEST_DEPENDS epochwall_cluster)
