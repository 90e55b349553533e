// Which levels seem to follow from others, or from the entity. A sample can't prove that, so every
// count of people checks it again.
#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "fragment/facts.h"
#include "proto/layout.pb.h"

namespace shellcube::cube {

class Constancy {
 public:
  Constancy() = default;  // Nothing follows.
  // The layout's `varying` levels are known not to.
  Constancy(const fragment::Facts& sample, const pb::Layout& layout);

  // Whether each entity has one label in the level, and in every level above it.
  [[nodiscard]] bool IsConstant(std::uint32_t level) const { return constant_.contains(level); }
  // Whether `level` is above `finer`, each of whose labels has only one of its labels.
  [[nodiscard]] bool Follows(std::uint32_t level, std::uint32_t finer) const {
    return following_.contains({level, finer});
  }

 private:
  std::set<std::uint32_t> constant_;
  std::set<std::pair<std::uint32_t, std::uint32_t>> following_;
};

}  // namespace shellcube::cube
