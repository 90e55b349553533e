#include "query/scan/many_groups.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <ranges>

#include "query/code_numbering.h"
#include "query/expression.h"
#include "query/grouping.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;
using Limits = std::numeric_limits<std::int64_t>;

// A whole slice may wait, however few its groups turn out to be.
constexpr std::size_t kMostWords = 8;
constexpr std::size_t kMostInputs = 16;
// Totalling a queue numbers its partition's groups anew, which only so many rows repay.
constexpr std::size_t kRowsPerGroup = 4;
// Each thread of a scan has queues of its own.
constexpr std::size_t kQueueShare = 32;
constexpr std::size_t kMostQueueBytes = 96 << 20;
// Of a code that joins a group with an entity.
constexpr int kEntityBits = 36;

std::uint64_t LowBits(int count) { return ~std::uint64_t{0} >> (64 - count); }

bool Reads(const ManyGroupsPlan::Input& input, const Aggregate& aggregate) {
  const pb::Expr* filter = input.filter.expr;
  return input.is_entity == (aggregate.function() == Aggregate::COUNT_ENTITIES) &&
         (filter == nullptr ? !aggregate.has_filter() : SameExpr(*filter, aggregate.filter())) &&
         (input.arg == nullptr
              ? aggregate.args().empty()
              : !aggregate.args().empty() && SameExpr(*input.arg, aggregate.args(0)));
}

void Fetch(const std::uint64_t* words, std::size_t count) {
  for (std::size_t i = 0; i < count; i += 8) __builtin_prefetch(words + i, 0, 2);
}

// One page of one input. A row that lacks the flag has a value of 0.
struct Rows {
  std::span<const std::uint32_t> groups;
  const std::uint64_t* codes;
  const std::uint64_t* values;
  std::uint64_t flag;

  // Calls add(group, whether the row has the input, its value).
  template <class Add>
  void ForEach(Add add) const {
    const Rows rows = *this;  // So that no store can be taken to change it.
    for (std::size_t row = 0; row < rows.groups.size(); ++row) {
      add(rows.groups[row], (rows.codes[row] & rows.flag) == rows.flag,
          static_cast<std::int64_t>(rows.values[row]));
    }
  }
};

void AddRows(StateKind kind, const Rows& rows, States& states) {
  std::int64_t* cells = states.column.values.data();
  std::uint8_t* nulls = states.column.nulls.data();
  const auto keep_best = [&](std::int64_t worst, auto best_of) {
    rows.ForEach([=](std::uint32_t group, bool has, std::int64_t value) {
      const std::int64_t lacking = -static_cast<std::int64_t>(!has);
      const std::int64_t empty = -static_cast<std::int64_t>(nulls[group]);
      const std::int64_t best = best_of(cells[group] | (empty & worst), value | (lacking & worst));
      cells[group] = best & ~(empty & lacking);
      nulls[group] = empty & lacking & 1;
    });
  };
  if (kind == StateKind::kCount) {
    rows.ForEach([=](std::uint32_t group, bool has, std::int64_t) { cells[group] += has; });
  } else if (kind == StateKind::kMin) {
    keep_best(Limits::max(), [](std::int64_t a, std::int64_t b) { return std::min(a, b); });
  } else if (kind == StateKind::kMax) {
    keep_best(Limits::min(), [](std::int64_t a, std::int64_t b) { return std::max(a, b); });
  } else if (kind == StateKind::kSum) {
    rows.ForEach([=, sums = states.sums.data()](std::uint32_t group, bool has, std::int64_t value) {
      sums[group] += value;
      nulls[group] &= !has;
    });
  } else {
    rows.ForEach([=, sums = states.exact.data()](std::uint32_t group, bool has, auto value) {
      if (!has) return;
      sums[group].Add(DecodeDouble(value));
      nulls[group] = 0;
    });
  }
}

// `pairs` has the groups and entities of the queue's earlier rows.
void CountEntities(const Rows& rows, CodeNumbering& pairs, States& states) {
  const ScratchFrame frame;
  auto* codes = Take<std::uint64_t>(rows.groups.size());
  std::size_t count = 0;
  rows.ForEach([&](std::uint64_t group, bool has, std::uint64_t entity) {
    codes[count] = (group << kEntityBits) | entity;
    count += has ? 1 : 0;
  });
  const std::size_t known = pairs.size();
  pairs.NumberAll({codes, count}, Take<std::uint32_t>(count));
  for (const std::uint64_t pair : pairs.codes().subspan(known)) {
    ++states.column.values[pair >> kEntityBits];
  }
}

}  // namespace

std::optional<ManyGroupsPlan> ManyGroupsPlan::For(const pb::Cuboid& cuboid,
                                                  const pb::Cuboid& keys) {
  if (cuboid.sets_size() != 1 || cuboid.sets(0).keys_size() < 2) return std::nullopt;
  ManyGroupsPlan plan;
  for (const std::uint32_t key : cuboid.sets(0).keys()) {
    plan.keys.push_back(&keys.keys(static_cast<int>(key)));
  }
  for (const std::uint32_t index : cuboid.sets(0).aggregates()) {
    const Aggregate& aggregate = cuboid.aggregates(static_cast<int>(index));
    if (aggregate.function() > Aggregate::MAX || plan.inputs.size() == kMostInputs) {
      return std::nullopt;
    }
    const std::size_t at =
        std::ranges::find_if(plan.inputs, [&](auto& input) { return Reads(input, aggregate); }) -
        plan.inputs.begin();
    if (at == plan.inputs.size()) {
      const bool may_lack = aggregate.has_filter() || !aggregate.args().empty();
      plan.inputs.push_back(
          {.filter = Condition(aggregate.has_filter() ? &aggregate.filter() : nullptr),
           .arg = aggregate.args().empty() ? nullptr : &aggregate.args(0),
           .is_entity = aggregate.function() == Aggregate::COUNT_ENTITIES,
           .flag = may_lack ? std::uint64_t{1} << (63 - at) : 0});
    }
    if (aggregate.function() != Aggregate::COUNT && plan.inputs[at].word == 0) {
      plan.inputs[at].word = plan.words++;
    }
    plan.outputs.push_back(
        {.function = aggregate.function(), .kind = KindOf(aggregate), .input = at});
  }
  if (plan.words > kMostWords) return std::nullopt;
  return plan;
}

std::optional<std::vector<int>> ManyGroupsPlan::WidthsFor(
    std::span<const std::size_t> values) const {
  std::vector<int> widths;
  int spare = 64 - static_cast<int>(inputs.size());
  for (const std::size_t count : values) spare -= widths.emplace_back(std::bit_width(count));
  const int each = spare / static_cast<int>(widths.size());
  if (each < 1) return std::nullopt;
  for (int& width : widths) width += each;
  return widths;
}

ManyGroups::ManyGroups(const ManyGroupsPlan& plan, std::span<const int> widths,
                       std::size_t memory_limit_bytes)
    : plan_(plan), queue_bytes_(std::min(kMostQueueBytes, memory_limit_bytes / kQueueShare)) {
  for (int shift = 0; const auto& [key, width] : std::views::zip(plan.keys, widths)) {
    keys_.push_back({.reader = KeyReader(*key), .shift = shift, .width = width});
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
    if (key.reader.count() > LowBits(key.width)) return false;

    const std::size_t known = key.values.size();
    std::vector<std::uint32_t> fresh(key.reader.count() - known);
    std::ranges::iota(fresh, known);
    Append(key.values, key.reader.ValuesOf(fresh));
    key.partitions.resize(key.values.size());
    AddToPartitions(key.values, position, known, std::span(key.partitions).subspan(known));

    const int shift = key.shift;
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
  std::array<const std::int64_t*, kMostWords> words{};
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
  for (std::size_t partition = 0; partition < kPartitions; ++partition) {
    if (is_due) Total(partition);
    partitions_[partition].rows_before_slice = RowsWaiting(partition);
  }
}

void ManyGroups::Total(std::size_t index) {
  Partition& partition = partitions_[index];
  std::size_t rows_left = RowsWaiting(index);
  const std::size_t expected =
      std::min((groups_in_last_ * 9 / 8) + kPageRows, partition.codes.size() + rows_left);
  CodeNumbering numbering(expected);
  std::vector<std::uint32_t> groups(std::max(partition.codes.size(), kPageRows));
  numbering.NumberAll(partition.codes, groups.data());
  partition.states.resize(plan_.outputs.size());
  std::vector<CodeNumbering> pairs;
  for (const auto& output : plan_.outputs) {
    pairs.emplace_back(output.function == Aggregate::COUNT_ENTITIES ? rows_left / 2 : 0);
  }

  const std::uint64_t key_bits = LowBits(keys_.back().shift + keys_.back().width);
  std::array<std::uint64_t, kPageRows> codes;  // NOLINT(*-member-init)
  for (std::size_t at = 0; at < partition.pages.size(); ++at) {
    const auto& page = partition.pages[at];
    if (at + 1 < partition.pages.size()) Fetch(partition.pages[at + 1].get(), plan_.words * kPageRows);
    const std::size_t rows = std::min(rows_left, kPageRows);
    rows_left -= rows;
    std::transform(page.get(), page.get() + rows, codes.begin(),
                   [key_bits](std::uint64_t code) { return code & key_bits; });
    numbering.NumberAll({codes.data(), rows}, groups.data());
    for (auto [output, states, seen] : std::views::zip(plan_.outputs, partition.states, pairs)) {
      const ManyGroupsPlan::Input& input = plan_.inputs[output.input];
      const Rows some{.groups = {groups.data(), rows},
                      .codes = page.get(),
                      .values = page.get() + (input.word * kPageRows),
                      .flag = input.flag};
      if (states.column.size() < numbering.size()) {
        Resize(output.kind, std::max(expected, numbering.size()), states);
      }
      input.is_entity ? CountEntities(some, seen, states) : AddRows(output.kind, some, states);
    }
  }

  groups_in_last_ = numbering.size();
  groups_ += numbering.size() - partition.codes.size();
  partition.codes.assign(numbering.codes().begin(), numbering.codes().end());
  for (auto [output, states] : std::views::zip(plan_.outputs, partition.states)) {
    Resize(output.kind, numbering.size(), states);
  }
  pages_ -= std::exchange(partition.pages, {}).size();
  ends_[index] = {};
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

GroupTable ManyGroups::Finish() {
  GroupTable all;
  std::vector<std::uint32_t> numbers;
  for (std::size_t index = 0; index < kPartitions; ++index) {
    Total(index);
    Partition partition = std::move(partitions_[index]);
    GroupTable part{.rows = partition.codes.size(), .aggregates = std::move(partition.states)};
    numbers.resize(part.rows);
    for (const Key& key : keys_) {
      std::ranges::transform(partition.codes, numbers.begin(),
                             [shift = key.shift, bits = LowBits(key.width)](std::uint64_t code) {
                               return static_cast<std::uint32_t>((code >> shift) & bits);
                             });
      part.keys.push_back(Gather(key.values, numbers));
    }
    AppendPartition(all, std::move(part), index);
  }
  return all;
}

}  // namespace shellcube::query::scan
