#include "common/daemon.h"
#include "switch/daemon/switch_daemon.h"

int main(int argc, char** argv) {
  return epochwall::RunDaemonMain(argc, argv, "Epochwall's switch: the overlay and the firewall of one host.",
                                  [](epochwall::Daemon& daemon) {
                                    const epochwall::vswitch::SwitchDaemon service(daemon);
                                    daemon.Run();
                                  });
}
