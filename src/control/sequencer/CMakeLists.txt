# Protocol logic with no I/O, which the simulator runs too. The daemon around it is src/control/controller.
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
epochwall_component(sequencer DEPENDS epochwall_api epochwall_replication PkgConfig::zstd TEST_DEPENDS epochwall_relay)
