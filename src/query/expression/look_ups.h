// Applies look-ups to many single values, such as all of a level's members in each slice.
#pragma once

#include <bit>
#include <vector>

#include "base/column.h"
#include "base/work_vector.h"
#include "proto/expression.pb.h"

namespace shellcube::query {

// Thread-safety: one thread at a time.
class LookUps {
 public:
  // Those at the top of `expr`, which must outlive this.
  explicit LookUps(const pb::Expr& expr);

  // Takes the value of what lies under them.
  Value operator()(Value value) {
    for (Map& map : maps_) {
      if (!value || map.stretches.empty()) {
        value = Search(map, value);
        continue;
      }
      const std::uint64_t offset = static_cast<std::uint64_t>(*value) - map.first;
      const Stretch stretch = map.stretches[std::min(offset / 32, map.stretches.size() - 1)];
      const std::uint32_t up_to = stretch.has_value << (31 - (offset % 32));
      value = up_to >> 31 != 0 ? map.values[stretch.before + std::popcount(up_to) - 1] : Value();
    }
    return value;
  }

 private:
  struct Stretch {
    std::uint32_t has_value = 0;  // For 32 keys.
    std::uint32_t before = 0;     // How many lower keys have one.
  };
  struct Map {
    const pb::ValueMap* message;
    std::uint64_t first;
    std::uint64_t searches_left;    // Until the rest has repaid making it.
    WorkVector<Stretch> stretches;  // The last is empty.
    WorkVector<std::int64_t> values;
  };

  static Value Search(Map& map, Value value);

  std::vector<Map> maps_;  // Innermost first.
};

}  // namespace shellcube::query
