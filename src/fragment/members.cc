#include "fragment/members.h"

#include "base/bytes.h"

namespace shellcube::fragment {
namespace {

Value LabelOf(const Column* level, std::size_t member) {
  return level == nullptr ? Value() : (*level)[member];
}

std::size_t MemberCount(const DimensionFacts& dimension) {
  return dimension.paths.empty() ? 0 : dimension.paths[0].size();
}

}  // namespace

void TakeRows(const Column& column, std::span<const std::uint32_t> rows, Column& out) {
  out.resize(rows.size());
  const std::int64_t* values = column.values.data();
  const std::uint8_t* nulls = column.nulls.data();
  std::int64_t* values_out = out.values.data();
  std::uint8_t* nulls_out = out.nulls.data();
  for (std::size_t i = 0; i < rows.size(); ++i) {
    values_out[i] = values[rows[i]];
    nulls_out[i] = nulls[rows[i]];
  }
}

MemberTaker::MemberTaker(const DimensionFacts& source)
    : source_(source), number_after_(MemberCount(source)), used_(MemberCount(source) + 1) {}

void MemberTaker::Take(std::span<const std::uint32_t> rows, DimensionFacts& out) {
  out.levels = source_.levels;
  out.members.resize(rows.size());
  // In a long tail, whether a member is new can't be predicted, so there is no branch on it.
  std::uint32_t count = 0;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::uint32_t member = source_.members[rows[i]];
    const std::uint32_t known = number_after_[member];
    const auto is_new = static_cast<std::uint32_t>(known == 0);
    used_[count] = member;
    count += is_new;
    const std::uint32_t number_after = known | (count & -is_new);
    number_after_[member] = number_after;
    out.members[i] = number_after - 1;
  }
  const std::span used(used_.data(), count);
  for (const std::uint32_t member : used) number_after_[member] = 0;
  out.paths.resize(source_.paths.size());
  for (std::size_t level = 0; level < out.paths.size(); ++level) {
    TakeRows(source_.paths[level], used, out.paths[level]);
  }
}

void PathSet::Add(const DimensionFacts& source, std::span<const Column* const> levels,
                  std::vector<std::uint32_t>& members) {
  std::vector<std::uint32_t> numbers(MemberCount(source));
  for (const std::uint32_t member : source.members) numbers[member] = 1;
  for (std::size_t member = 0; member < numbers.size(); ++member) {
    if (numbers[member] != 0) numbers[member] = Find(levels, member);
  }
  const std::size_t first = members.size();
  members.resize(first + source.members.size());
  for (std::size_t row = 0; row < source.members.size(); ++row) {
    members[first + row] = numbers[source.members[row]];
  }
}

std::uint32_t PathSet::AddAllNull() { return Find(std::vector<const Column*>(paths_.size()), 0); }

std::uint32_t PathSet::Find(std::span<const Column* const> levels, std::size_t member) {
  std::uint64_t hash = 0;
  for (const Column* level : levels) {
    hash = (hash + LabelOf(level, member).value_or(-1)) * 0x9e3779b97f4a7c15;
  }
  hash = Mix(hash);
  const auto same = [&](std::uint32_t number) {
    if (hashes_[number] != hash) return false;
    for (std::size_t level = 0; level < levels.size(); ++level) {
      if (paths_[level][number] != LabelOf(levels[level], member)) return false;
    }
    return true;
  };
  std::size_t slot = hash & (slots_.size() - 1);
  for (; slots_[slot] != 0; slot = (slot + 1) & (slots_.size() - 1)) {
    if (same(slots_[slot] - 1)) return slots_[slot] - 1;
  }
  for (std::size_t level = 0; level < levels.size(); ++level) {
    paths_[level].push_back(LabelOf(levels[level], member));
  }
  hashes_.push_back(hash);
  slots_[slot] = hashes_.size();
  if (hashes_.size() * 4 > slots_.size()) Grow();
  return hashes_.size() - 1;
}

void PathSet::Grow() {
  slots_.assign(slots_.size() * 4, 0);
  for (std::size_t number = 0; number < hashes_.size(); ++number) {
    std::size_t slot = hashes_[number] & (slots_.size() - 1);
    while (slots_[slot] != 0) slot = (slot + 1) & (slots_.size() - 1);
    slots_[slot] = number + 1;
  }
}

}  // namespace shellcube::fragment
