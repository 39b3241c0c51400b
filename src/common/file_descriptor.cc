// The part of files.h that needs no library, apart so that epochwall-keeper links none.
#include <unistd.h>

#include <system_error>

#include "common/files.h"

namespace epochwall {

FileDescriptor::~FileDescriptor() {
  if (is_open()) close(descriptor_);
}

void ThrowSystemError(const std::string& operation) {
  throw std::system_error(errno, std::generic_category(), operation);
}

}  // namespace epochwall
