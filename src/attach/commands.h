#pragma once

namespace CLI {
class App;
}

namespace epochwall::attach {

// Adds `port attach`.
void RegisterCommands(CLI::App& app);

}  // namespace epochwall::attach
