// Finds the distinct paths in a dimension's columns, one level at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace shellcube::load {

// A member of one level.
struct Member {
  std::uint32_t parent = 0;  // A member of the level above.
  std::uint32_t code = 0;
};

// Moves each row from its member of the level above, one of `parent_count`, to its member of the
// level whose codes are given, and returns that level's members. Above the first level is one
// member, 0. Code 0 is NULL, whose member may be listed though no row has it. Requires: each code
// is below `code_count`.
std::vector<Member> Descend(std::span<std::uint32_t> row_members, std::size_t parent_count,
                            std::span<const std::uint32_t> codes, std::size_t code_count);

}  // namespace shellcube::load
