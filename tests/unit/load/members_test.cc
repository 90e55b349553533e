#include "load/members.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace shellcube::load {
namespace {

RC_GTEST_PROP(Descend, GivesEachPairOfParentAndCodeOneMember, ()) {
  const auto parent_count = *rc::gen::inRange<std::uint32_t>(1, 30);
  const auto code_count = *rc::gen::inRange<std::uint32_t>(1, 30);
  const auto parents =
      *rc::gen::container<std::vector<std::uint32_t>>(rc::gen::inRange(0U, parent_count));
  const auto codes = *rc::gen::container<std::vector<std::uint32_t>>(
      parents.size(), rc::gen::inRange(0U, code_count));

  std::vector<std::uint32_t> rows = parents;
  const std::vector<Member> members = Descend(rows, parent_count, codes, code_count);
  std::set<std::pair<std::uint32_t, std::uint32_t>> pairs;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    RC_ASSERT(members.at(rows[row]).parent == parents[row]);
    RC_ASSERT(members.at(rows[row]).code == codes[row]);
    pairs.emplace(parents[row], codes[row]);
  }
  for (const Member& member : members) {
    RC_ASSERT(pairs.erase({member.parent, member.code}) == 1 || member.code == 0);
  }
}

}  // namespace
}  // namespace shellcube::load
