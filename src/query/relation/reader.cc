#include "query/relation/reader.h"

#include <numeric>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/expression/vector_kernels.h"
#include "query/scan/values.h"

namespace shellcube::query::relation {
namespace {

using scan::Selection;

template <class Combine>
Flags Combined(const Flags& a, const Flags& b, Combine combine) {
  Flags result(a.size());
  std::ranges::transform(a, b, result.begin(), combine);
  return result;
}

Status AppendValues(const pb::Expr& expr, Selection& selection, Field& field) {
  const scan::ScratchFrame frame;
  const std::size_t rows = selection.size();
  const Vector vector = SC_TRY(scan::EvaluateVector(scan::FormulaFor(expr, selection), selection));
  if (!field.nulls && fragment::CountBits(vector.present, fragment::WordsFor(rows)) == rows) {
    std::copy_n(vector.values, rows, field.values.Grow(rows));
    return {};
  }
  if (!field.nulls) field.nulls = Flags(field.size(), 0);
  Store(vector, rows, field.values.Grow(rows), field.nulls.Grow(rows));
  return {};
}

// An empty array with room for so many.
template <class T>
Array<T> WithRoom(std::size_t room) {
  Array<T> array(room);
  array.Shrink(0);
  return array;
}

}  // namespace

Result<Reader> Reader::Open(const Plan& plan, const Sources& sources,
                            const std::atomic<bool>& cancelled, ScanStats& stats) {
  Reader reader(plan, SC_TRY(Roster::Of(plan, sources)), cancelled, stats);
  SC_TRY(reader.FindWanted());
  return reader;
}

// It may list too many, so it applies a filter only if that can spare another scan some entities.
Result<Flags> Reader::EntitiesWithRows(std::size_t index) {
  const StepPlan& step = plan_->steps()[index];
  Flags has_rows(roster_.ids.size(), 0);
  for (const std::uint32_t number : roster_.listed[index].numbers) has_rows[number] = 1;
  if (!step.message->has_scan()) return has_rows;
  for (const Roster::Held& held : roster_.held[step.source]) {
    if (!step.narrows_others || !step.message->scan().has_filter()) {
      for (const std::uint32_t number : held.numbers) has_rows[number] = 1;
      continue;
    }
    const auto take = [&](Selection& selection) -> Result<bool> {
      const std::span owners(selection.segment_entities(), selection.segments().count);
      std::uint8_t* marks = has_rows.data();
      const std::uint32_t* numbers = held.numbers.data();
      for (const std::uint32_t owner : owners) marks[numbers[owner]] = 1;
      return true;
    };
    ScanStats uncounted;  // The same rows are counted when they are read.
    SC_TRY(RunPass(*step.of_all, {.slice = *held.slice}, *cancelled_,
                   {.bind = [](scan::Source&) {}, .take = take}, uncounted));
  }
  return has_rows;
}

// Going up, each step may have rows only for some entities. Going down, only those that its readers
// may have rows for are wanted.
Status Reader::FindWanted() {
  const std::vector<StepPlan>& steps = plan_->steps();
  const Flags everyone(roster_.ids.size(), 1);
  std::vector<Flags> possible(steps.size());
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const StepPlan& step = steps[index];
    if (step.readers == 0) continue;
    const Needs needs = NeedsOf(*step.message);
    Flags& own = possible[index];
    own = step.is_source()        ? SC_TRY(EntitiesWithRows(index))
          : needs == Needs::kNone ? everyone
                                  : possible[step.input(0)];
    for (const std::size_t input : step.message->inputs() | std::views::drop(1)) {
      if (needs == Needs::kBoth) own = Combined(own, possible[input], std::bit_and());
      if (needs == Needs::kAny) own = Combined(own, possible[input], std::bit_or());
    }
  }
  wanted_.resize(steps.size());
  wanted_.back() = everyone;
  for (std::size_t index = steps.size(); index-- > 0;) {
    if (steps[index].readers == 0) continue;
    Flags& own = wanted_[index];
    own = Combined(own, possible[index], std::bit_and());
    for (const std::size_t input : steps[index].message->inputs()) {
      wanted_[input] = wanted_[input] ? Combined(wanted_[input], own, std::bit_or()) : own;
    }
  }
  unread_ = Where(everyone.size(), [&](auto number) { return wanted_.back()[number] != 0; });
  return {};
}

// As if every filter passed all of an entity's facts.
std::vector<std::uint64_t> Reader::BytesOfEach() const {
  std::vector<std::uint64_t> bytes(roster_.ids.size() + 1);
  for (const auto& [step, wanted] : std::views::zip(plan_->steps(), wanted_)) {
    if (!step.of_all) continue;
    for (const Roster::Held& held : roster_.held[step.source]) {
      const std::span starts = held.slice->entity_starts();
      for (std::size_t own = 0; own < held.numbers.size(); ++own) {
        const std::uint32_t number = held.numbers[own];
        if (number == wanted.size() || wanted[number] == 0) continue;
        bytes[number] += (starts[own + 1] - starts[own]) * step.bytes_per_row();
      }
    }
  }
  return bytes;
}

Result<bool> Reader::ReadMore(std::size_t bytes) {
  read_.assign(plan_->steps().size(), {});
  if (unread_.size() == 0) return false;
  std::uint64_t all_bytes = 0;
  for (const StepPlan& step : plan_->steps()) {
    if (!step.of_all) continue;
    for (const auto& held : roster_.held[step.source]) {
      all_bytes += held.slice->rows() * step.bytes_per_row();
    }
  }
  std::size_t count = unread_.size();
  if (all_bytes > bytes) {
    const std::vector<std::uint64_t> of_each = BytesOfEach();
    std::uint64_t taken = of_each[unread_[0]];
    for (count = 1; count < unread_.size() && (taken += of_each[unread_[count]]) <= bytes;) ++count;
  }
  const Indexes numbers = unread_.Part(0, count);
  unread_ = unread_.Part(count, unread_.size() - count);
  ids_ = Take(roster_.ids, numbers);

  for (std::size_t index = 0; index < read_.size(); ++index) {
    const StepPlan& step = plan_->steps()[index];
    if (step.readers == 0 || !step.is_source()) continue;
    const Indexes places(roster_.ids.size() + 1, kNoRow);
    const std::uint8_t* wanted = wanted_[index].data();
    for (std::uint32_t place = 0; place < count; ++place) {
      places[numbers[place]] = wanted[numbers[place]] != 0 ? place : kNoRow;
    }
    read_[index] = step.message->has_scan() ? SC_TRY(Scan(step, places)) : List(index, places);
  }
  return true;
}

Result<Reader::Read> Reader::Scan(const StepPlan& step, const Indexes& places) {
  const int keys = step.of_all->cuboid.keys_size();
  std::vector<Field> fields(keys, {Array<std::int64_t>(0)});
  Indexes owners(0);
  // The third is the first entity's count, and in the end its end.
  const Indexes cursors(ids_.size() + 2, 0);
  for (const Roster::Held& held : roster_.held[step.source]) {
    const Indexes place_of = Take(places, held.numbers);
    const std::size_t unwanted = std::ranges::count(place_of, kNoRow);
    if (unwanted == place_of.size()) continue;
    scan::Entities entities{.slice = *held.slice};
    if (unwanted != 0) {
      Column& chosen = entities.aggregates.emplace_back();
      chosen.resize(place_of.size());
      std::ranges::transform(place_of, chosen.values.begin(), [](auto at) { return at != kNoRow; });
    } else if (owners.size() == 0 && keys != 0 && !step.message->scan().has_filter()) {
      owners = WithRoom<std::uint32_t>(held.slice->rows());
      for (Field& field : fields) field.values = WithRoom<std::int64_t>(held.slice->rows());
    }
    const scan::PassPlan& pass = unwanted == 0 ? *step.of_all : *step.of_chosen;
    const auto take = [&](Selection& selection) -> Result<bool> {
      auto* some = scan::Take<std::uint32_t>(selection.size());
      selection.ReadEntities(some, [to = place_of.data()](std::span<std::uint32_t> numbers) {
        for (std::uint32_t& number : numbers) number = to[number];
      });
      std::uint32_t* counts = cursors.data() + 2;
      for (const std::uint32_t place : std::span(some, selection.size())) ++counts[place];
      if (keys != 0) std::copy_n(some, selection.size(), owners.Grow(selection.size()));
      for (int i = 0; i < keys; ++i)
        SC_TRY(AppendValues(pass.cuboid.keys(i), selection, fields[i]));
      return true;
    };
    SC_TRY(RunPass(pass, entities, *cancelled_, {.bind = [](scan::Source&) {}, .take = take},
                   *stats_));
  }
  std::partial_sum(cursors.begin(), cursors.end(), cursors.begin());
  Read read{.starts = cursors.Part(keys == 0 ? 1 : 0, ids_.size() + 1)};
  if (keys != 0) {
    read.order = Indexes(owners.size());
    std::uint32_t* __restrict next = cursors.data() + 1;
    std::uint32_t* __restrict order = read.order.data();
    std::uint32_t row = 0;
    for (const std::uint32_t owner : owners) order[next[owner]++] = row++;
  }
  auto field = fields.begin();
  for (const pb::Expr& column : step.message->scan().columns()) {
    const bool is_read = step.needed[read.columns.size()] && !IsEntity(column);
    read.columns.push_back(is_read ? *field++ : Field());
  }
  return read;
}

Reader::Read Reader::List(std::size_t step, const Indexes& places) const {
  const Roster::Listed& listed = roster_.listed[step];
  const Indexes owners = Take(places, listed.numbers);
  const Indexes kept = Where(owners.size(), [&](auto row) { return owners[row] != kNoRow; });
  return {.columns = plan_->steps()[step].values,
          .order = Take(listed.rows, kept),
          .starts = Ranges::Of(Take(owners, kept), ids_.size() + 1).begins};
}

std::size_t Reader::CountRows(std::size_t step, std::size_t first, std::size_t count) const {
  return read_[step].starts[first + count] - read_[step].starts[first];
}

Rows Reader::RowsOf(std::size_t index, std::size_t first, std::size_t count) const {
  const StepPlan& step = plan_->steps()[index];
  const Read& read = read_[index];
  const std::size_t size = CountRows(index, first, count);
  const Ranges ranges{read.starts.Part(first, count), read.starts.Part(first + 1, count)};
  Rows rows =
      Take({.columns = read.columns}, read.order.Part(read.starts[first], size), step.needed);
  rows.owners = Pairs::Of(ranges, size).left;
  for (std::size_t i = 0; i < step.width; ++i) {
    if (step.needed[i] && !rows.columns[i])
      rows.columns[i] = {Take(ids_.Part(first, count), rows.owners)};
  }
  return rows;
}

}  // namespace shellcube::query::relation
