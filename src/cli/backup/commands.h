// `epochwall backup` and `epochwall restore`.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::backup {

void RegisterCommands(CLI::App& app);

}  // namespace epochwall::backup
