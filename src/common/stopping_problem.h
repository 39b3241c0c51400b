// The answer of /healthz while a daemon finishes its requests before it exits. `up` then waits, and starts it again.
#pragma once

namespace epochwall {

inline constexpr char kStoppingProblem[] = "is stopping";

}  // namespace epochwall
