#include "switch/daemon/switch_main.h"
#include "switch/flow_cache/flow_cache.h"

int main(int argc, char** argv) {
  using namespace epochwall;
  return vswitch::RunSwitchMain(argc, argv, [](Daemon& daemon, const datapath::Config& config) {
    return std::make_unique<flow_cache::FlowCache>(daemon, config);
  });
}
