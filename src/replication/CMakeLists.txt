epochwall_component(replication DEPENDS epochwall_common epochwall_lease absl::cord)
