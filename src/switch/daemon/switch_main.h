#pragma once

#include "switch/daemon/extension.h"

namespace epochwall::vswitch {

// Returns the exit code.
int RunSwitchMain(int argc, char** argv, Extension::Factory make_extension = {});

}  // namespace epochwall::vswitch
