#pragma once

#include "tests/model/search.h"

namespace epochwall::model::pins {

// Prints a line for each variant. Returns true if the correct ones pass or, with `checks_broken_variants`, all the
// broken ones fail.
bool CheckVariants(const SeedOptions& options, bool checks_broken_variants);

}  // namespace epochwall::model::pins
