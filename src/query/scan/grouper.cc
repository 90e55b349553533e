#include "query/scan/grouper.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <utility>

#include "fragment/members.h"
#include "query/expression.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

// Requires: `expr` is any number of look-ups of one leaf.
Value Mapped(const pb::Expr& expr, Value leaf) {
  return expr.op() == pb::Expr::LOOKUP ? LookUp(expr.map(), Mapped(expr.args(0), leaf)) : leaf;
}

// Labels of text, and dates, are small numbers. NULL comes first.
constexpr std::size_t kMostSlots = 1 << 17;
std::size_t SlotOf(Value label) {
  return label ? std::min(static_cast<std::size_t>(*label), kMostSlots) + 1 : 0;
}

}  // namespace

Groups Groups::Where(const Word* bits, std::size_t kept, bool invert) const {
  Groups some = *this;
  some.rows = kept;
  if (bits != nullptr && ids != nullptr && kept != rows && kept != 0) {
    auto* out = Take<std::uint32_t>(kept);
    fragment::Keep(ids, rows, bits, invert, out);
    some.ids = out;
  }
  return some;
}

KeyReader::KeyReader(const pb::Expr& expr)
    : expr_(expr), is_of_entity_(IsOfEntity(expr)), formula_(expr) {
  while (leaf_->op() == pb::Expr::LOOKUP) leaf_ = &leaf_->args(0);
}

void KeyReader::Bind(Source& source) {
  if (is_bucket()) {
    buckets_.emplace(expr_, source);
    return;
  }
  if (is_of_entity_) {
    entity_values_ = EvaluateEntities(expr_, source.entities);
    known_.assign(entity_values_.size(), kUnnumbered);
    return;
  }
  const RunColumn* column = source.Find(*leaf_);
  level_ = column != nullptr && column->level ? &*column->level : nullptr;
  if (level_ == nullptr) return;
  known_.assign(std::size_t{1} << level_->planes.bits, kUnnumbered);
  // Learning a code costs as much as recalling eight members.
  const std::size_t expected = std::min(labels_learnt_, std::exchange(rows_read_, 0));
  if (level_->labels.count <= 8 * expected) RecallLabels();
}

void KeyReader::RecallLabels() {
  const fragment::PackedInts& labels = level_->labels;
  std::vector<std::uint32_t> of_member(labels.count + fragment::kWriteAhead);
  for (std::size_t member = 0; member < labels.count; ++member) {
    const std::size_t slot = SlotOf(labels.Nullable(member));
    of_member[member] = slot < of_label_.size() ? of_label_[slot] : kUnnumbered;
  }
  const std::size_t codes = known_.size();
  known_.resize(codes + fragment::kWriteAhead);
  fragment::Expand(of_member.data(), level_->starts.words, codes, std::nullopt, known_.data());
  known_.resize(codes);
}

std::uint32_t KeyReader::Learn(std::uint32_t index) {
  if (is_of_entity_) return numbering_.Number(entity_values_[index]);
  const Value label = level_->LabelOf(index);
  const std::size_t slot = SlotOf(label);
  if (slot >= kMostSlots) return numbering_.Number(Mapped(expr_, label));
  if (slot >= of_label_.size()) of_label_.resize(std::bit_ceil(slot + 1), kUnnumbered);
  if (of_label_[slot] == kUnnumbered) {
    of_label_[slot] = numbering_.Number(Mapped(expr_, label));
    ++labels_learnt_;
  }
  return of_label_[slot];
}

Column KeyReader::ValuesOf(std::span<const std::uint32_t> numbers) const {
  Column values;
  if (is_bucket()) {
    values.values.assign(numbers.begin(), numbers.end());
    values.nulls.resize(numbers.size());
  } else {
    fragment::TakeRows(numbering_.values(), numbers, values);
  }
  return values;
}

Result<const std::uint32_t*> KeyReader::Read(Selection& selection) {
  auto* numbers = Take<std::uint32_t>(selection.size());
  const auto translate = [this](std::span<std::uint32_t> indexes) {
    Translate(known_, indexes, [this](std::uint32_t index) { return Learn(index); });
  };
  if (buckets_) {
    SC_TRY(buckets_->Read(selection, numbers));
  } else if (level_ != nullptr) {
    rows_read_ += selection.size();
    selection.ReadCodes(*level_, numbers, translate);
  } else if (is_of_entity_) {
    selection.ReadEntities(numbers, translate);
  } else {
    SC_TRY(formula_.Read(selection, numbering_, numbers));
  }
  return numbers;
}

Grouper::Grouper(const pb::Cuboid& cuboid) : groups_(cuboid.sets_size()) {
  std::map<std::uint32_t, std::size_t> readers;
  std::map<std::pair<std::size_t, std::size_t>, std::size_t> known;
  for (const pb::GroupingSet& set : cuboid.sets()) {
    std::size_t prefix = kNoPrefix;
    for (const std::uint32_t key : set.keys()) {
      const auto [reader, is_new_key] = readers.try_emplace(key, keys_.size());
      if (is_new_key) keys_.emplace_back(cuboid.keys(static_cast<int>(key)));
      const auto [found, is_new] = known.try_emplace({prefix, reader->second}, prefixes_.size());
      if (is_new) prefixes_.push_back({.shorter = prefix, .key = reader->second});
      prefix = found->second;
    }
    sets_.push_back(prefix);
  }
  key_numbers_.resize(keys_.size());
}

void Grouper::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
}

Result<std::span<const Groups>> Grouper::Read(Selection& selection) {
  for (std::size_t key = 0; key < keys_.size(); ++key) {
    key_numbers_[key] = SC_TRY(keys_[key].Read(selection));
  }
  for (Prefix& prefix : prefixes_) {
    prefix.ids = key_numbers_[prefix.key];
    prefix.follows_segments = keys_[prefix.key].follows_segments();
    if (prefix.shorter == kNoPrefix) continue;
    const Prefix& shorter = prefixes_[prefix.shorter];
    prefix.follows_segments = prefix.follows_segments && shorter.follows_segments;
    auto* ids = Take<std::uint32_t>(selection.size());
    prefix.pairs.NumberAll({.numbers = shorter.ids, .distinct = CountOf(shorter)},
                           {.numbers = prefix.ids, .distinct = keys_[prefix.key].count()},
                           selection.size(), ids);
    prefix.ids = ids;
  }
  for (std::size_t set = 0; set < sets_.size(); ++set) {
    const std::size_t count = GroupCount(set);
    groups_[set] = {.ids = count == 1 ? nullptr : prefixes_[sets_[set]].ids,
                    .rows = selection.size(),
                    .count = count,
                    .follow_segments = count == 1 || prefixes_[sets_[set]].follows_segments};
  }
  return groups_;
}

std::size_t Grouper::CountOf(const Prefix& prefix) const {
  return prefix.shorter == kNoPrefix ? keys_[prefix.key].count() : prefix.pairs.size();
}

std::size_t Grouper::GroupCount(std::size_t set) const {
  return sets_[set] == kNoPrefix ? 1 : CountOf(prefixes_[sets_[set]]);
}

std::vector<Column> Grouper::Keys(std::size_t set) const {
  std::vector<Column> keys;
  std::vector<std::uint32_t> ids(GroupCount(set));
  std::ranges::iota(ids, 0U);
  for (std::size_t at = sets_[set]; at != kNoPrefix; at = prefixes_[at].shorter) {
    const Prefix& prefix = prefixes_[at];
    std::vector<std::uint32_t> numbers = ids;
    if (prefix.shorter != kNoPrefix) {
      for (std::uint32_t& number : numbers) number = prefix.pairs.rights()[number];
      for (std::uint32_t& id : ids) id = prefix.pairs.lefts()[id];
    }
    keys.push_back(keys_[prefix.key].ValuesOf(numbers));
  }
  std::ranges::reverse(keys);
  return keys;
}

std::size_t Grouper::memory_bytes() const {
  std::size_t bytes = 0;
  for (const KeyReader& key : keys_) bytes += key.memory_bytes();
  for (const Prefix& prefix : prefixes_) bytes += prefix.pairs.memory_bytes();
  return bytes;
}

}  // namespace shellcube::query::scan
