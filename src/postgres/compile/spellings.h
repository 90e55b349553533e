// Expressions that mean the same as simpler ones, which the nodes have operators for.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// The simpler one, for a test of an array that is written out, a comparison of rows, an integer as
// a boolean, an operator that takes a real as a double, a count of NULLs, a bucket among constant
// bounds, and an extreme of over two values. Otherwise null.
Node* SpelledOut(Node* node);

// The same expression, where each to_char is of its time cut to the last unit that it shows, which
// has few values.
Node* WithCoarserTimes(Node* node);

}  // namespace shellcube::postgres
