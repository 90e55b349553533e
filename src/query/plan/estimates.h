// What is known of a table without scanning it. It decides how an answer is found, never what it
// is.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "proto/cuboid.pb.h"
#include "proto/layout.pb.h"
#include "proto/table.pb.h"
#include "query/cuboid/lower.h"

namespace shellcube::query {

// The messages must outlive it.
struct TableEstimates {
  const pb::Layout& layout = pb::Layout::default_instance();
  const pb::TableSchema& schema = pb::TableSchema::default_instance();
  std::size_t slices = 1;
};

// How many different values it has.
double ValuesOf(const pb::Expr& expr, const pb::Layout& layout);

// How many combinations those of a cuboid's keys have.
double GroupsOf(const pb::Cuboid& cuboid, std::span<const std::uint32_t> keys,
                const TableEstimates& table);
// How many combinations those of the request's keys have, and those of its first set.
double GroupsOf(const Lowered& lowered, std::span<const std::uint32_t> keys,
                const TableEstimates& table);
double GroupsOf(const Lowered& lowered, const TableEstimates& table);

}  // namespace shellcube::query
