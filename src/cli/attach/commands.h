#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::attach {

// Adds `attach` to the command `port`, which client::RegisterCommands creates.
void RegisterCommands(CLI::App& app);

}  // namespace epochwall::attach
