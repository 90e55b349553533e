#include "fragment/codebook.h"

#include <algorithm>
#include <vector>

#include "base/work.h"

namespace shellcube::fragment {

Labels LevelCodebook::labels() const {
  const std::scoped_lock lock(mutex_);
  return {.values = labels_, .size = static_cast<std::uint32_t>(codes_.size() + 1)};
}

std::optional<std::uint32_t> LevelCodebook::Find(std::int64_t label) const {
  const std::scoped_lock lock(mutex_);
  const auto found = codes_.find(label);
  return found == codes_.end() ? std::nullopt : std::optional(found->second);
}

bool LevelCodebook::Add(const Column& labels, std::span<std::uint32_t> codes, std::size_t most) {
  const Work::Outside shared;
  const std::scoped_lock lock(mutex_);
  const std::size_t before = codes_.size() + 1;
  std::vector<std::int64_t> added;
  for (std::size_t i = 0; i < labels.size(); ++i) {
    constexpr std::size_t kAhead = 12;
    if (i + kAhead < labels.size()) codes_.prefetch(labels.values[i + kAhead]);
    codes[i] = 0;
    if (labels.nulls[i] != 0) continue;
    const auto [found, is_new] = codes_.try_emplace(labels.values[i], before + added.size());
    codes[i] = found->second;
    if (is_new) added.push_back(labels.values[i]);
    if (before + added.size() <= most) continue;
    for (const std::int64_t label : added) codes_.erase(label);
    codes_.rehash(0);
    return false;
  }
  // Those who hold the old array go on reading it, and nobody reads past the size that they got.
  if (before + added.size() > room_) {
    room_ = std::max(before + added.size(), 2 * room_);
    auto larger = std::make_shared<std::int64_t[]>(room_);  // NOLINT(*-avoid-c-arrays)
    if (labels_) std::copy_n(labels_.get(), before, larger.get());
    labels_ = std::move(larger);
  }
  std::ranges::copy(added, labels_.get() + before);
  return true;
}

std::shared_ptr<Codebook> Codebook::OfProcess() {
  static const auto codebook = std::make_shared<Codebook>();
  return codebook;
}

LevelCodebook& Codebook::Of(ColumnId level) {
  const Work::Outside shared;
  const std::scoped_lock lock(mutex_);
  return levels_[level];
}

}  // namespace shellcube::fragment
