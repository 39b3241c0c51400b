epochwall_component(host PROGRAM epochwall-host DEPENDS epochwall_workload)
