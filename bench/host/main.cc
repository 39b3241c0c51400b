#include "bench/host/host_service.h"
#include "common/daemon.h"

int main(int argc, char** argv) {
  return epochwall::RunDaemonMain(argc, argv, "Simulates one hypervisor's VMs for `epochwall bench`.",
                                  [](epochwall::Daemon& daemon) {
                                    const epochwall::host::HostService service(daemon);
                                    daemon.Run();
                                  });
}
