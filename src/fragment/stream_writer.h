// Cuts a column's numbers into blocks, and those into streams of planes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "proto/run.pb.h"

namespace shellcube::fragment {

struct WrittenStream {
  std::string bytes;
  pb::RunStream entry;  // Without its offset.
};

// Stream i has the bits of a number that its first lengths[i] have, and those before it don't.
// Any but the first is left empty if that is none. Blocks that have mostly `common` leave it out.
// Requires: `numbers` is followed by room for kWriteAhead more.
template <class T>
std::vector<WrittenStream> WriteStreams(std::span<const T> numbers,
                                        std::span<const std::uint32_t> fragment_ends,
                                        std::span<const std::uint32_t> lengths, T common);

}  // namespace shellcube::fragment
