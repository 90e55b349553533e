#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Makes each any_value(x ORDER BY x) a min or a max, which the nodes can merge across slices.
void SimplifySortedPicks(Node* node);

}  // namespace shellcube::postgres
