epochwall_component(io DEPENDS epochwall_pipeline TEST_SHARD_COUNT 4)
target_compile_options(epochwall_io PRIVATE ${packet_path_options})
