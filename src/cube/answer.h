// Answers a query from one mini-cube's aggregates.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/error.h"
#include "cube/file.h"
#include "proto/cuboid.pb.h"
#include "query/merge/partial.h"

namespace shellcube::cube {

// Gives what scanning every slice and merging would, ready for query::Finish. It validates the
// cuboid. A learned cuboid that doesn't count the table's `facts` is kLacking.
// Requires: `files` are all the files of the fragment, and a Router chose `group`.
Result<query::Partial> Answer(std::span<const std::shared_ptr<const CubeFile>> files,
                              std::uint32_t group, std::uint64_t facts, const pb::Cuboid& cuboid);

// The parts of the files that Answer would read, since the cache lacks them.
std::vector<std::string_view> MissingParts(std::span<const std::shared_ptr<const CubeFile>> files,
                                           std::uint32_t group, const pb::Cuboid& cuboid);

}  // namespace shellcube::cube
