// What a cuboid's steps read, and the form in which a node hands it to a Scanner.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/cuboid.pb.h"
#include "query/slice.h"

namespace shellcube::query::relation {

// As in a Step's Scan. With neither, it is the cuboid's own table.
struct SourceName {
  std::uint32_t table = 0;
  std::string supplied;

  static SourceName Of(const pb::Step::Scan& scan) { return {scan.table(), scan.supplied()}; }
  bool operator==(const SourceName&) const = default;
};

// Each once, with the cuboid's own table first whether or not a step reads it.
std::vector<SourceName> SourcesOf(const pb::Cuboid& cuboid);

class ReceivedRows;
struct ReturnedRows;

// All the rows of the entities that slice `id` holds.
struct Sources {
  SliceId id{1};
  // For each of SourcesOf, any number of slices, no two of which have the same entity. Entities
  // outside `id` are ignored, so a coarser slice will do, as will several finer ones.
  std::vector<std::vector<std::shared_ptr<const Slice>>> slices;
  const ReceivedRows* received = nullptr;  // In their place, for the steps after an exchange.
  const ReturnedRows* returned = nullptr;  // Beside them, after one to entities.
};

}  // namespace shellcube::query::relation
