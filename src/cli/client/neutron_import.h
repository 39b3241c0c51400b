// `epochwall import neutron`.
#pragma once

#include "cli/client/command.h"

namespace epochwall::client {

void RegisterNeutronImport(CLI::App& import_group);

}  // namespace epochwall::client
