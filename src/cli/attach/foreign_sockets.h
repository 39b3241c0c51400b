// Any user can bind an abstract socket address, and so occupy one that a device's holder uses as its lock.
#pragma once

#include <string_view>

namespace epochwall::attach {

// For a `name` that cannot be bound: whether neither root nor this user listens at it for streams. It asks the kernel,
// because a connection would stay in the backlog of a holder that accepts none. False if the kernel cannot tell.
bool IsForeignSocket(std::string_view name);

}  // namespace epochwall::attach
