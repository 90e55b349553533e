#include "query/scan/group/many_groups.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/work.h"
#include "query/merge/grouping.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kPageRows = ManyGroupsPlan::kPageRows;
// Totalling a queue numbers its partition's groups anew, which only so many rows repay.
constexpr std::size_t kRowsPerGroup = 4;
// Each thread of a scan has queues of its own.
constexpr std::size_t kQueueShare = 32;
constexpr std::size_t kMostQueueBytes = 96 << 20;

// The next page is fetched a few lines at a time, since a core waits for a longer burst.
constexpr std::size_t kRowsAtOnce = 64;
static_assert(kPageRows % kRowsAtOnce == 0);

void Fetch(const std::uint64_t* rows, std::size_t words) {
  for (std::size_t word = 0; word < words; ++word) {
    for (std::size_t row = 0; row < kRowsAtOnce; row += 8) {
      __builtin_prefetch(rows + (word * kPageRows) + row);
    }
  }
}

}  // namespace

ManyGroups::ManyGroups(const ManyGroupsPlan& plan, std::span<const int> widths,
                       std::size_t memory_limit_bytes)
    : plan_(plan), queue_bytes_(std::min(kMostQueueBytes, memory_limit_bytes / kQueueShare)) {
  for (int shift = 0; const auto& [key, width] : std::views::zip(plan.keys, widths)) {
    keys_.push_back({.reader = KeyReader(*key), .field = {.shift = shift, .width = width}});
    shift += width;
  }
}

void ManyGroups::Bind(Source& source) {
  for (Key& key : keys_) key.reader.Bind(source);
  filters_.clear();
  for (const auto& input : plan_.inputs) filters_.emplace_back(input.filter, source);
}

Result<bool> ManyGroups::ReadKeys(Selection& selection, std::uint64_t* codes,
                                  std::uint8_t* partitions) {
  const std::size_t rows = selection.size();
  std::fill_n(codes, rows, 0);
  std::fill_n(partitions, rows, 0);
  for (std::size_t position = 0; position < keys_.size(); ++position) {
    Key& key = keys_[position];
    const std::uint32_t* numbers = SC_TRY(key.reader.Read(selection));
    if (key.reader.count() > key.field.most()) return false;

    const std::size_t known = key.values.size();
    WorkVector<std::uint32_t> fresh(key.reader.count() - known);
    std::ranges::iota(fresh, known);
    Append(key.values, key.reader.ValuesOf(fresh));
    key.partitions.resize(key.values.size());
    AddToPartitions(key.values, position, known, std::span(key.partitions).subspan(known));

    const int shift = key.field.shift;
    for (std::size_t row = 0; row < rows; ++row) codes[row] |= std::uint64_t{numbers[row]} << shift;
    const std::uint8_t* shares = key.partitions.data();
#pragma GCC unroll 4
    for (std::size_t row = 0; row < rows; ++row) partitions[row] += shares[numbers[row]];
  }
  return true;
}

Result<const std::int64_t*> ManyGroups::ReadInput(std::size_t index, Selection& selection,
                                                  std::uint64_t* codes) const {
  const ManyGroupsPlan::Input& input = plan_.inputs[index];
  if (input.flag == 0 && input.word == 0) return nullptr;
  const std::size_t rows = selection.size();
  auto* every_row = Take<std::uint32_t>(rows);
  std::iota(every_row, every_row + rows, 0U);
  Groups passing{.ids = every_row, .rows = rows};  // Each row is its own group here.
  std::optional<Selection> narrowed;
  if (input.filter.expr != nullptr) {
    const Block& block = selection.block();
    Word* mask = Take<Word>(block.words);
    std::copy_n(selection.mask(), block.words, mask);
    SC_TRY(filters_[index].Apply(block, mask));
    passing = passing.Where(selection.Among(mask), narrowed.emplace(block, mask).size());
  }

  Selection& chosen = narrowed ? *narrowed : selection;
  Values read;
  if (passing.rows != 0 && input.is_entity) {
    auto* owners = Take<std::uint32_t>(passing.rows);
    chosen.ReadEntities(owners);
    read.values = {Take<std::int64_t>(passing.rows), passing.rows};
    std::transform(owners, owners + passing.rows, read.values.begin(),
                   [before = entities_before_](std::uint32_t owner) { return before + owner; });
  } else if (passing.rows != 0 && input.arg != nullptr) {
    const Nulls nulls = input.word == 0 ? Nulls::kOnlyFound : Nulls::kKeptIfQuicker;
    read = SC_TRY(ReadValues(*input.arg, chosen, nulls));
  }

  const Groups having = passing.Where(read.present, passing.rows - read.dropped);
  const std::uint64_t flag = input.flag;
  std::int64_t* values = read.values.data();
  if (having.rows == rows) {
    for (std::size_t row = 0; row < rows; ++row) codes[row] |= flag;
  } else {
    for (const std::uint32_t row : std::span(having.ids, having.rows)) codes[row] |= flag;
    values = Take<std::int64_t>(rows);
    std::fill_n(values, rows, 0);
    for (std::size_t i = 0; i < read.values.size(); ++i) values[having.ids[i]] = read.values[i];
  }
  for (const std::size_t blank : read.blanks) {
    codes[passing.ids[blank]] &= ~flag;
    if (input.word != 0) values[passing.ids[blank]] = 0;
  }
  return values;
}

Result<bool> ManyGroups::Add(Selection& selection) {
  const std::size_t rows = selection.size();
  auto* codes = Take<std::uint64_t>(rows);
  auto* partitions = Take<std::uint8_t>(rows);
  if (!SC_TRY(ReadKeys(selection, codes, partitions))) {
    ForgetSlice();
    return false;
  }
  std::array<const std::int64_t*, ManyGroupsPlan::kMostWords> words{};
  for (std::size_t input = 0; input < plan_.inputs.size(); ++input) {
    words.at(plan_.inputs[input].word) = SC_TRY(ReadInput(input, selection, codes));
  }

  // There are more queues than the processor can follow by itself.
  constexpr std::size_t kFetchAhead = 16;
  const std::size_t word_count = plan_.words;
  for (std::size_t row = 0; row < rows; ++row) {
    End& end = ends_[partitions[row]];
    if (end.next == end.page_end) [[unlikely]] {
      AddPage(partitions[row]);
    }
    std::uint64_t* at = end.next++;
    __builtin_prefetch(at + kFetchAhead, 1, 2);
    *at = codes[row];
    for (std::size_t word = 1; word < word_count; ++word) {
      at += kPageRows;
      __builtin_prefetch(at + kFetchAhead, 1, 2);
      *at = static_cast<std::uint64_t>(words[word][row]);
    }
  }
  return true;
}

void ManyGroups::AddPage(std::size_t partition) {
  Checkpoint(plan_.words * kPageRows * sizeof(std::uint64_t));
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  auto page = std::make_unique_for_overwrite<std::uint64_t[]>(plan_.words * kPageRows);
  ends_[partition] = {.next = page.get(), .page_end = page.get() + kPageRows};
  partitions_[partition].pages.push_back(std::move(page));
  ++pages_;
}

std::size_t ManyGroups::RowsWaiting(std::size_t partition) const {
  const End& end = ends_[partition];
  return (partitions_[partition].pages.size() * kPageRows) - (end.page_end - end.next);
}

void ManyGroups::ForgetSlice() {
  for (auto [partition, end] : std::views::zip(partitions_, ends_)) {
    if (partition.pages.empty()) continue;
    const std::size_t rows = partition.rows_before_slice;
    partition.pages.resize(std::min(partition.pages.size(), (rows / kPageRows) + 1));
    std::uint64_t* page = partition.pages.back().get();
    end = {.next = page + (rows - ((partition.pages.size() - 1) * kPageRows)),
           .page_end = page + kPageRows};
  }
}

// A queue holds whole slices, and so all the rows of each of its entities.
void ManyGroups::EndSlice(std::size_t entities) {
  entities_before_ += static_cast<std::int64_t>(entities);
  const std::size_t rows = pages_ * kPageRows;
  const bool is_due = 8 * plan_.words * rows >= queue_bytes_ && rows >= kRowsPerGroup * groups_;
  for (std::size_t index = 0, groups_of_last = 0; index < kPartitions; ++index) {
    Partition& partition = partitions_[index];
    if (is_due) {
      partition.groups = Total(std::array{this}, index, groups_of_last);
      groups_ += groups_of_last = partition.groups.codes.size();
    }
    partition.rows_before_slice = RowsWaiting(index);
  }
}

void ManyGroups::Recode(std::span<const std::uint64_t> codes, bool is_shared,
                        std::uint64_t* out) const {
  if (!is_shared) {
    const Field all_keys{.width = keys_.back().field.shift + keys_.back().field.width};
    std::ranges::transform(codes, out, [bits = all_keys.most()](auto code) { return code & bits; });
    return;
  }
  std::fill_n(out, codes.size(), 0);
  for (const Key& key : keys_) {
    const Field field = key.field;
    const std::uint32_t* common = key.common_numbers.data();
    const int shift = key.common_shift;
#pragma GCC unroll 4
    for (std::size_t row = 0; row < codes.size(); ++row) {
      out[row] |= std::uint64_t{common[field.Of(codes[row])]} << shift;
    }
  }
}

void ManyGroups::Drain(std::size_t index, bool is_shared, const Partition& following,
                       QueueTotals& totals) {
  std::size_t rows_left = RowsWaiting(index);
  auto [pages, rows_before_slice, groups] = std::exchange(partitions_[index], {});
  ends_[index] = {};
  pages_ -= pages.size();
  groups_ -= groups.codes.size();

  WorkVector<std::uint64_t> codes(groups.codes.size());
  Recode(groups.codes, is_shared, codes.data());
  groups.codes.swap(codes);
  totals.Add(groups);
  totals.BeginQueue(rows_left);
  const std::uint64_t* after_all = following.pages.empty() ? nullptr : following.pages[0].get();
  for (std::size_t at = 0; at < pages.size(); ++at) {
    const std::uint64_t* next = at + 1 < pages.size() ? pages[at + 1].get() : after_all;
    for (std::size_t row = 0; row < kPageRows && rows_left != 0; row += kRowsAtOnce) {
      if (next != nullptr) Fetch(next + row, plan_.words);
      codes.resize(std::min(rows_left, kRowsAtOnce));
      rows_left -= codes.size();
      Recode({&pages[at][row], codes.size()}, is_shared, codes.data());
      totals.Add(codes, &pages[at][row]);
    }
  }
}

CodedGroups ManyGroups::Total(std::span<ManyGroups* const> all, std::size_t index,
                              std::size_t groups_of_last) {
  QueueTotals totals(all[0]->plan_, groups_of_last * 9 / 8);
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Partition& following = i + 1 < all.size()
                                     ? all[i + 1]->partitions_[index]
                                     : all[0]->partitions_[(index + 1) % kPartitions];
    all[i]->Drain(index, all.size() > 1, following, totals);
  }
  return std::move(totals).Finish();
}

std::vector<std::size_t> ManyGroups::KeyValues() const {
  std::vector<std::size_t> values;
  for (const Key& key : keys_) values.push_back(key.reader.count());
  return values;
}

std::size_t ManyGroups::memory_bytes() const {
  std::size_t group_bytes = 8;
  for (const auto& output : plan_.outputs) group_bytes += BytesOf(output.kind);
  std::size_t bytes = (8 * plan_.words * kPageRows * pages_) + (group_bytes * groups_);
  for (const Key& key : keys_) bytes += key.reader.memory_bytes() + (10 * key.values.size());
  return bytes;
}

std::vector<GroupTable> ManyGroups::Finish(std::span<ManyGroups* const> all) {
  std::vector<CommonKey> keys = NumberInCommon(all);
  std::vector<GroupTable> tables;
  if (keys.back().field.shift + keys.back().field.width >= 64) {
    for (ManyGroups* one : all) tables.push_back(std::move(Finish({&one, 1})[0]));
    return tables;
  }
  GroupTable& table = tables.emplace_back();
  WorkVector<std::uint32_t> numbers;
  for (std::size_t index = 0; index < kPartitions; ++index) {
    CodedGroups groups = Total(all, index, numbers.size());
    GroupTable part{.rows = groups.codes.size(), .aggregates = std::move(groups.states)};
    numbers.resize(part.rows);
    for (const auto& [field, values] : keys) {
      std::ranges::transform(groups.codes, numbers.begin(),
                             [field](std::uint64_t code) { return field.Of(code); });
      part.keys.push_back(Gather(values, numbers));
    }
    AppendPartition(table, std::move(part), index);
  }
  return tables;
}

std::vector<ManyGroups::CommonKey> ManyGroups::NumberInCommon(std::span<ManyGroups* const> all) {
  std::vector<CommonKey> keys;
  int shift = 0;
  for (std::size_t position = 0; position < all[0]->keys_.size(); ++position) {
    if (all.size() == 1) {
      const Key& key = all[0]->keys_[position];
      keys.push_back({.field = key.field, .values = key.values});
      continue;
    }
    ValueNumbering numbering;
    for (ManyGroups* one : all) {
      Key& key = one->keys_[position];
      key.common_shift = shift;
      for (std::size_t number = 0; number < key.values.size(); ++number) {
        key.common_numbers.push_back(numbering.Number(key.values[number]));
      }
    }
    const Field field{.shift = shift, .width = std::bit_width(numbering.values().size())};
    keys.push_back({.field = field, .values = numbering.values()});
    shift += field.width;
  }
  return keys;
}

}  // namespace shellcube::query::scan
