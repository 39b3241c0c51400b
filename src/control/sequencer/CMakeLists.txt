# Protocol logic with no I/O, which the simulator runs too. The daemon around it is src/control/controller.
epochwall_component(sequencer DEPENDS epochwall_api epochwall_replication TEST_DEPENDS epochwall_core epochwall_relay
                    TEST_SHARD_COUNT 8)
