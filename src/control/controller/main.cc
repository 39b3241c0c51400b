// epochwall-controller: serves the API and sequences edits.
#include "common/priority.h"
#include "control/controller/controller.h"
#include "control/controller/fast_exit.h"
#include "control/etcd/removed_nodes.h"

namespace epochwall::controller {
namespace {

void RunController(Daemon& daemon) {
  RaiseProcessPriority();
  Controller controller(daemon);
  daemon.Run();
  controller.HandOver();
  if (!controller.IsRemoved() || GetReceivedStopSignal() != 0) return;
  // systemd would start a process that exits again at once.
  daemon.SetHealthCheck([] { return etcd::kRemovedNodeProblem; });
  daemon.Run();
}

}  // namespace
}  // namespace epochwall::controller

int main(int argc, char** argv) {
  epochwall::controller::DeferMemoryRelease();
  return epochwall::RunDaemonMain(argc, argv, "Serves Epochwall's API and sequences edits.",
                                  epochwall::controller::RunController);
}
