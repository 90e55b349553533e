#include "postgres/pure/passes.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <set>

namespace shellcube::postgres {
namespace {

TEST(Passes, CountEachRowOnceAndKeepEachGroupWhole) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<std::uint8_t, std::uint8_t>>& rows) {
    std::vector<Value> keys;
    std::vector<Value> groups;
    std::map<std::pair<Value, Value>, std::int64_t> expected;
    for (const auto& [key, group] : rows) {
      keys.emplace_back(key % 16);
      groups.push_back(group % 8 == 0 ? Value() : group % 8);
      ++expected[{keys.back(), groups.back()}];
    }
    std::map<std::pair<Value, Value>, std::int64_t> counted;
    std::map<Value, const Pass*> pass_of_group;
    const std::vector<Pass> passes = SplitIntoPasses(keys, groups);
    RC_ASSERT(!passes.empty());
    for (const Pass& pass : passes) {
      std::set<Value> seen;
      for (std::size_t i = 0; i < pass.rows.size(); ++i) {
        const std::size_t row = pass.rows[i];
        RC_ASSERT(seen.insert(keys[row]).second);
        RC_ASSERT(pass_of_group.emplace(groups[row], &pass).first->second == &pass);
        counted[{keys[row], groups[row]}] += pass.weights[i];
      }
    }
    RC_ASSERT(counted == expected);
  }));
}

TEST(Passes, DistinctKeysNeedOnlyOne) {
  const std::vector<Value> keys{3, 1, 2, std::nullopt};
  const std::vector<Value> groups{7, 8, 7, 9};
  EXPECT_EQ(SplitIntoPasses(keys, groups).size(), 1);
}

}  // namespace
}  // namespace shellcube::postgres
