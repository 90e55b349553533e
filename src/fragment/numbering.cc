#include "fragment/numbering.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>

#include "base/error.h"

namespace shellcube::fragment {

Numbering Numbering::Of(std::span<const RunEntities> runs, std::vector<std::size_t>& misfits) {
  Numbering numbering;
  misfits.clear();
  std::vector<std::size_t> order(runs.size());
  std::ranges::iota(order, 0UZ);
  std::ranges::stable_sort(order, std::greater(), [&](auto run) { return runs[run].ids.size(); });
  for (const std::size_t run : order) {
    if (runs[run].numbers.size() != runs[run].ids.size() ||
        !numbering.Join(runs[run].ids, runs[run].numbers)) {
      misfits.push_back(run);
    }
  }
  for (const std::size_t run : misfits) numbering.Add(runs[run].ids);
  return numbering;
}

bool Numbering::Join(std::span<const std::int64_t> ids, std::span<const std::uint32_t> numbers) {
  if (ids.empty()) return true;
  Numbering joined;
  joined.used_ = used_;
  joined.used_.resize(std::max(used_.size(), WordsFor(std::ranges::max(numbers) + 1UZ)));
  joined.ids_.reserve(ids_.size() + ids.size());
  joined.numbers_.reserve(ids_.size() + ids.size());
  std::size_t known = 0;
  const auto keep = [&](std::int64_t id, std::uint32_t number) {
    joined.ids_.push_back(id);
    joined.numbers_.push_back(number);
  };
  for (std::size_t i = 0; i < ids.size(); ++i) {
    for (; known < ids_.size() && ids_[known] < ids[i]; ++known) keep(ids_[known], numbers_[known]);
    if (known < ids_.size() && ids_[known] == ids[i]) {
      if (numbers_[known++] != numbers[i]) return false;
    } else if (joined.IsUsed(numbers[i])) {
      return false;
    }
    SetBit(joined.used_.data(), numbers[i]);
    keep(ids[i], numbers[i]);
  }
  for (; known < ids_.size(); ++known) keep(ids_[known], numbers_[known]);
  *this = std::move(joined);
  return true;
}

WorkVector<std::uint32_t> Numbering::Add(std::span<const std::int64_t> ids) {
  WorkVector<std::uint32_t> numbers(ids.size());
  std::size_t known = 0;
  std::size_t free = 0;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    while (known < ids_.size() && ids_[known] < ids[i]) ++known;
    if (known < ids_.size() && ids_[known] == ids[i]) {
      numbers[i] = numbers_[known];
      continue;
    }
    while (IsUsed(free)) ++free;
    numbers[i] = free++;
  }
  if (free != 0) SC_CHECK(Join(ids, numbers));
  return numbers;
}

Numbering Numbering::Only(absl::FunctionRef<bool(std::int64_t)> is_kept) const {
  WorkVector<std::int64_t> ids;
  WorkVector<std::uint32_t> numbers;
  WorkVector<Word> kept(used_.size());
  for (std::size_t i = 0; i < ids_.size(); ++i) {
    if (!is_kept(ids_[i])) continue;
    ids.push_back(ids_[i]);
    numbers.push_back(numbers_[i]);
    SetBit(kept.data(), numbers_[i]);
  }
  WorkVector<std::uint32_t> before{0};
  for (const Word word : kept) before.push_back(before.back() + std::popcount(word));
  for (std::uint32_t& number : numbers) {
    number = before[number / 64] + std::popcount(kept[number / 64] & ~(~Word{0} << number % 64));
  }
  Numbering some;
  SC_CHECK(some.Join(ids, numbers));
  return some;
}

}  // namespace shellcube::fragment
