#include "load/members.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "load/members.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace shellcube::load::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Moves rows to their members from `row` on, and returns the row at which it met an unseen one.
std::size_t FollowSlots(const std::uint32_t* slots, std::uint32_t code_count,
                        const std::uint32_t* codes, std::uint32_t* row_members, std::size_t row,
                        std::size_t rows) {
  const hn::ScalableTag<std::uint32_t> d;
  const hn::RebindToSigned<decltype(d)> signed_d;
  for (; row + hn::Lanes(d) <= rows; row += hn::Lanes(d)) {
    const auto slot = hn::MulAdd(hn::LoadU(d, row_members + row), hn::Set(d, code_count),
                                 hn::LoadU(d, codes + row));
    const auto member = hn::GatherIndex(d, slots, hn::BitCast(signed_d, slot));
    if (!hn::AllFalse(d, hn::Eq(member, hn::Set(d, ~0U)))) break;
    hn::StoreU(member, d, row_members + row);
  }
  return row;
}

}  // namespace shellcube::load::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::load {
HWY_EXPORT(FollowSlots);

namespace {

constexpr std::uint32_t kUnseen = std::numeric_limits<std::uint32_t>::max();

// At a top level this is usually plain from the first few rows.
bool UsesEveryCode(std::span<const std::uint32_t> codes, std::size_t code_count) {
  std::vector<std::uint8_t> is_unseen(code_count, 1);
  is_unseen[0] = 0;
  std::size_t unseen = code_count - 1;
  for (std::size_t row = 0; row < codes.size() && unseen > 0; ++row) {
    unseen -= std::exchange(is_unseen[codes[row]], 0);
  }
  return unseen == 0;
}

// Each code is its own member.
std::vector<Member> DescendFromTop(std::span<std::uint32_t> row_members,
                                   std::span<const std::uint32_t> codes, std::size_t code_count) {
  std::ranges::copy(codes, row_members.begin());
  std::vector<Member> members(code_count);
  for (std::uint32_t code = 0; code < code_count; ++code) members[code].code = code;
  return members;
}

// With a slot for every pair of parent and code.
std::vector<Member> DescendDense(std::span<std::uint32_t> row_members, std::size_t parent_count,
                                 std::span<const std::uint32_t> codes, std::size_t code_count) {
  std::vector<Member> members;
  std::vector<std::uint32_t> slots(parent_count * code_count, kUnseen);
  for (std::size_t row = 0; row < codes.size();) {
    row = HWY_DYNAMIC_DISPATCH(FollowSlots)(slots.data(), code_count, codes.data(),
                                            row_members.data(), row, codes.size());
    for (const std::size_t end = std::min(row + 16, codes.size()); row < end; ++row) {
      std::uint32_t& slot = slots[(row_members[row] * code_count) + codes[row]];
      if (slot == kUnseen) {
        slot = members.size();
        members.push_back({.parent = row_members[row], .code = codes[row]});
      }
      row_members[row] = slot;
    }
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
  if (parent_count == 1 && UsesEveryCode(codes, code_count)) {
    return DescendFromTop(row_members, codes, code_count);
  }
  const bool is_small = parent_count * code_count <= 2 * codes.size();
  return (is_small ? DescendDense : DescendSparse)(row_members, parent_count, codes, code_count);
}

}  // namespace shellcube::load
#endif
