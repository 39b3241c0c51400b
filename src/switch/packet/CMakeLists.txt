find_library(ipsec_mb_library IPSec_MB REQUIRED)
epochwall_component(packet DEPENDS epochwall_common ${ipsec_mb_library})
target_compile_options(epochwall_packet PRIVATE ${packet_path_options})
