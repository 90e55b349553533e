// Half of a version's id comes from its state's hash, so a later root can tell that file from a
// rival's. Rivals' states differ, which leaves their ids as unlikely to meet as random ones.
// Versions that keep their parent's file, and those of 0.4.0 and earlier, have no such mark.
#pragma once

#include <cstdint>
#include <utility>

#include "proto/state.pb.h"

namespace shellcube::cluster {

inline std::uint32_t WithMark(std::uint64_t id, const pb::File& state) {
  return static_cast<std::uint32_t>(state.hash_low() << 16U) | static_cast<std::uint16_t>(id);
}

inline bool ListsState(const pb::Root& root, std::uint64_t version, const pb::File& state) {
  const std::uint64_t back = root.version() - version;
  if (version > root.version() || std::cmp_greater_equal(back, root.lineage_size())) return false;
  const std::uint32_t id = root.lineage(static_cast<int>(back));
  return id == WithMark(id, state);
}

}  // namespace shellcube::cluster
