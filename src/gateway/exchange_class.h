// Decides how an exchange is admitted and scheduled, from its size: see
// docs/internals/exchanges.md.
#pragma once

#include <cstdint>

#include "proto/cuboid.pb.h"
#include "proto/state.pb.h"

namespace shellcube::gateway {

enum class ExchangeClass : std::uint8_t {
  kOrdinary,  // It is admitted as any scan is, and is heavy only if it proves so.
  kHeavy,     // It gives way to other statements, but takes little of any node's memory.
  kHuge,      // It may take much of every node, and for long.
};

// `rows` are of all its stages together, and infinite if nothing is known.
ExchangeClass ClassOfExchange(double rows, const pb::State& state);

// About how many rows an exchange of the request's groups is worth, if its filter passes
// `selected`.
double RowsOfShares(const pb::Cuboid& request, double selected);

}  // namespace shellcube::gateway
