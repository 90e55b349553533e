// Keeps sums and statistics of doubles exact where PostgreSQL computes them, and not the nodes.
#pragma once

#include "postgres/nodes.h"

namespace shellcube::postgres {

// Replaces PostgreSQL's aggregates of doubles throughout the tree, in windows too. Nothing can be
// pushed from it afterwards.
void UseExactAggregates(Node* node);

// These take and give sums that aren't rounded: see IsUnrounded. `value` may also be a double.
Node* UnroundedProduct(Node* value, Node* count);
// The aggregate that adds them up, and gives a double.
Node* SumOfUnrounded(Node* value, Expr* filter);
bool IsSumOfUnrounded(const Aggref& call);

}  // namespace shellcube::postgres
