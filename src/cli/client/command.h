// Declares a subcommand that calls the API, with the options that all of them have.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "cli/client/api_client.h"

namespace epochwall::client {

struct CommandOptions {
  ConnectionOptions connection;
  bool prints_json = false;
  bool waits = false;
  bool is_dry_run = false;
  bool allows_partial_states = false;
};

// Adds a subcommand with the connection options and --json. Its own options bind to `options`, which it keeps alive.
template <typename Options>
class Command {
 public:
  Command(CLI::App& parent, const std::string& name, const std::string& description,
          void (*run)(ApiClient& client, const Options& options))
      : app_(*parent.add_subcommand(name, description)), options_(std::make_shared<Options>()) {
    app_.add_flag("--json", options_->prints_json, "Print JSON instead of text");
    options_->connection.AddTo(app_);
    app_.callback([options = options_, run] {
      ApiClient client(options->connection);
      run(client, *options);
    });
  }

  template <typename Value, typename Owner>
  CLI::Option* AddOption(const std::string& name, Value Owner::* member, const std::string& description) {
    return app_.add_option(name, (*options_).*member, description);
  }
  template <typename Owner>
  CLI::Option* AddFlag(const std::string& name, bool Owner::* member, const std::string& description) {
    return app_.add_flag(name, (*options_).*member, description);
  }
  // Appends (`key`, the value) to `member` if the option is given.
  template <typename Owner>
  CLI::Option* AddParameter(const std::string& name, Parameters Owner::* member, const std::string& key,
                            const std::string& description) {
    return app_.add_option_function<std::string>(
        name,
        [&parameters = (*options_).*member, key](const std::string& value) { parameters.emplace_back(key, value); },
        description);
  }
  void AddWaitFlag() { AddFlag("--wait", &Options::waits, "Return only once every affected host enforces the change"); }
  void AddDryRunFlag() {
    AddFlag("--dry-run", &Options::is_dry_run, "Change nothing; show the edit and the live connections it would cut");
  }

  CLI::App& app() { return app_; }

 private:
  CLI::App& app_;
  std::shared_ptr<Options> options_;
};

}  // namespace epochwall::client
