epochwall_component(io DEPENDS epochwall_pipeline PkgConfig::xdp)
