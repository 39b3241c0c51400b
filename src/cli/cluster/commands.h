// The commands that create, start, stop and change a cluster.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::cluster {

void RegisterCommands(CLI::App& app);

}  // namespace epochwall::cluster
