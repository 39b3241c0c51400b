// `epochwall bench`, `epochwall bench faults` and `epochwall demo`.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace epochwall::bench {

void RegisterCommands(CLI::App& app);

}  // namespace epochwall::bench
