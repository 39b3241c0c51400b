// The queues of a TUN device that a paused switch keeps open after their `port attach` process has died.
#pragma once

#include <sys/stat.h>

#include <string>
#include <vector>

#include "common/files.h"

namespace epochwall::attach {

// Duplicates the switches' descriptors of the device `name` in the network namespace that `namespace_status` describes.
// Returns none if any other process of this process's network namespace has one, or if the kernel refuses.
std::vector<FileDescriptor> DuplicateOrphanedQueues(const std::string& name, const struct stat& namespace_status);

}  // namespace epochwall::attach
