#include "load/members.h"

#include <absl/container/flat_hash_map.h>

#include <limits>

namespace shellcube::load {
namespace {

constexpr std::uint32_t kUnseen = std::numeric_limits<std::uint32_t>::max();

// With a slot for every pair of parent and code.
std::vector<Member> DescendDense(std::span<std::uint32_t> row_members, std::size_t parent_count,
                                 std::span<const std::uint32_t> codes, std::size_t code_count) {
  std::vector<Member> members;
  std::vector<std::uint32_t> slots(parent_count * code_count, kUnseen);
  for (std::size_t row = 0; row < codes.size(); ++row) {
    std::uint32_t& slot = slots[(row_members[row] * code_count) + codes[row]];
    if (slot == kUnseen) [[unlikely]] {
      slot = members.size();
      members.push_back({.parent = row_members[row], .code = codes[row]});
    }
    row_members[row] = slot;
  }
  return members;
}

// In a hierarchy nearly every label has one parent, so a slot for each code serves nearly every
// row. The exception is NULL, in ragged paths, which gets a slot under each parent.
std::vector<Member> DescendSparse(std::span<std::uint32_t> row_members, std::size_t parent_count,
                                  std::span<const std::uint32_t> codes, std::size_t code_count) {
  struct Slot {
    std::uint32_t parent = kUnseen;
    std::uint32_t member = 0;
  };
  std::vector<Member> members;
  std::vector<Slot> slots(code_count + parent_count);
  absl::flat_hash_map<std::uint64_t, std::uint32_t> further_parents;
  for (std::size_t row = 0; row < codes.size(); ++row) {
    const std::uint32_t parent = row_members[row];
    const std::uint32_t code = codes[row];
    Slot& slot = slots[code + ((code_count + parent) & -static_cast<std::size_t>(code == 0))];
    std::uint32_t member = slot.member;
    if (slot.parent != parent) [[unlikely]] {
      member = members.size();
      if (slot.parent == kUnseen) {
        slot = {.parent = parent, .member = member};
      } else {
        member =
            further_parents.try_emplace((std::uint64_t{parent} << 32) | code, member).first->second;
      }
      if (member == members.size()) members.push_back({.parent = parent, .code = code});
    }
    row_members[row] = member;
  }
  return members;
}

}  // namespace

std::vector<Member> Descend(std::span<std::uint32_t> row_members, std::size_t parent_count,
                            std::span<const std::uint32_t> codes, std::size_t code_count) {
  const bool is_small = parent_count * code_count <= 2 * codes.size();
  return (is_small ? DescendDense : DescendSparse)(row_members, parent_count, codes, code_count);
}

}  // namespace shellcube::load
