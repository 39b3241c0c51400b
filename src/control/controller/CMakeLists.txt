epochwall_component(controller PROGRAM epochwall-controller DEPENDS epochwall_inspection epochwall_sequencer epochwall_etcd
  epochwall_openstack Boost::url TEST_DEPENDS epochwall_cluster epochwall_relay)

# glibc's allocator takes about a quarter of the sequencer thread: journal/controller-throughput.md.
if(NOT EPOCHWALL_SANITIZE)
  target_link_libraries(epochwall-controller PRIVATE PkgConfig::jemalloc)
endif()
