// epochwall-controller: serves the API and sequences edits.
#include "control/controller/controller.h"
#include "control/controller/fast_exit.h"

int main(int argc, char** argv) {
  epochwall::controller::DeferMemoryRelease();
  return epochwall::RunDaemonMain(argc, argv, "Serves Epochwall's API and sequences edits.",
                                  [](epochwall::Daemon& daemon) {
                                    epochwall::controller::Controller controller(daemon);
                                    daemon.Run();
                                    controller.HandOver();
                                  });
}
