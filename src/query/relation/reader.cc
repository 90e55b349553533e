#include "query/relation/reader.h"

#include <ranges>

#include "query/cuboid/building.h"
#include "query/relation/exchange.h"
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

Status ForEachSelection(const StepPlan& step, const Roster::Part& part,
                        const std::atomic<bool>& cancelled, ScanStats& stats,
                        std::function<Result<bool>(Selection&)> take) {
  return RunPass(*step.pass, {.slice = *part.slice}, cancelled,
                 {.bind = [](scan::Source&) {}, .take = std::move(take)}, stats);
}

// An exchange in passes reads all the facts each time, so most must be dropped here.
Result<Selection> Exchanged(const StepPlan& step, Selection& all) {
  if (step.exchange == nullptr) return all;
  std::vector<Vector> keys;
  for (const pb::Expr& key : step.exchange_keys)
    keys.push_back(SC_TRY(scan::EvaluateVector(scan::FormulaFor(key, all), all)));
  auto* hashes = scan::Take<std::int64_t>(all.size());
  return Selection(all.block(), all.MaskWhere(HashRows(*step.exchange, keys, all.size(), hashes)));
}

}  // namespace

Result<Reader> Reader::Open(const Plan& plan, const Sources& sources, std::size_t bytes,
                            const std::atomic<bool>& cancelled, ScanStats& stats) {
  Reader reader(plan, SC_TRY(Roster::Of(plan, sources)), cancelled, stats);
  SC_TRY(reader.FindWanted());
  std::size_t most_bytes = 0;
  for (const auto& [step, known] : std::views::zip(plan.steps(), reader.known_)) {
    // A value and its flag, and each row's owner and place.
    if (step.pass) most_bytes += known.most_rows * ((9 * step.pass->cuboid.keys_size()) + 8);
  }
  reader.at_a_time_ = 1 + (reader.unread_.size() / (1 + (most_bytes / (bytes + 1))));
  return reader;
}

// It may list too many, so it applies a filter only if that can spare another scan some entities.
Result<Flags> Reader::EntitiesWithRows(const StepPlan& step, Known& known) {
  Flags has_rows(roster_.ids.size(), 0);
  std::uint8_t* marks = has_rows.data();
  const bool has_filter = step.message->scan().has_filter();
  known.is_counted = !has_filter || step.narrows_others;
  for (const Roster::Part& part : roster_.parts[step.origin]) {
    if (!has_filter || !step.narrows_others) {
      for (const std::uint32_t number : part.numbers) marks[number] = 1;
      known.most_rows += part.slice != nullptr ? part.slice->rows() : 0;
      continue;
    }
    ScanStats uncounted;  // The same rows are counted when they are read.
    SC_TRY(ForEachSelection(step, part, *cancelled_, uncounted, [&](Selection& selection) {
      const std::uint32_t* numbers = part.numbers.data();
      for (const std::uint32_t at : std::span(selection.entities(), selection.size()))
        marks[numbers[at]] = 1;
      known.most_rows += selection.size();
      return true;
    }));
  }
  return has_rows;
}

// Going up, each step may have rows only for some entities. Going down, only those that its readers
// may have rows for are wanted.
Status Reader::FindWanted() {
  const std::vector<StepPlan>& steps = plan_->steps();
  const Flags everyone(roster_.ids.size(), 1);
  std::vector<Flags> possible(steps.size());
  known_.resize(steps.size());
  const auto both = [&](const Flags& a, const Flags& b) {
    if (a.data() == everyone.data()) return b;
    return b.data() == everyone.data() || a.data() == b.data() ? a : Combined(a, b, std::bit_and());
  };
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const StepPlan& step = steps[index];
    if (step.readers == 0) continue;
    const Needs needs = NeedsOf(*step.message);
    Flags& own = possible[index];
    own = step.is_source()        ? SC_TRY(EntitiesWithRows(step, known_[index]))
          : needs == Needs::kNone ? everyone
                                  : possible[step.input(0)];
    for (const std::size_t input : step.message->inputs() | std::views::drop(1)) {
      if (needs == Needs::kBoth) own = both(own, possible[input]);
      if (needs == Needs::kAny) own = Combined(own, possible[input], std::bit_or());
    }
  }
  known_.back().wanted = possible.back();
  for (std::size_t index = steps.size(); index-- > 0;) {
    if (steps[index].readers == 0) continue;
    const Flags own = steps[index].message->inputs_size() > 1
                          ? both(known_[index].wanted, possible[index])
                          : known_[index].wanted;
    for (const std::size_t input : steps[index].message->inputs()) {
      Flags& wanted = known_[input].wanted;
      wanted = wanted && wanted.data() != own.data() ? Combined(wanted, own, std::bit_or()) : own;
    }
  }
  unread_ = WhereSet(possible.back());
  return {};
}

Result<bool> Reader::ReadMore() {
  for (Known& known : known_) known.held = {};
  if (unread_.size() == 0) return false;
  const Indexes numbers = unread_.Part(0, std::min(at_a_time_, unread_.size()));
  unread_ = unread_.Part(numbers.size(), unread_.size() - numbers.size());
  ids_ = Take(roster_.ids, numbers);

  Indexes places;
  const std::uint8_t* placed = nullptr;  // The wanted entities that `places` is for.
  for (const auto& [step, known] : std::views::zip(plan_->steps(), known_)) {
    if (step.readers == 0 || !step.is_source()) continue;
    const std::uint8_t* wanted = known.wanted.data();
    if (std::exchange(placed, wanted) != wanted) {
      places = Indexes(roster_.ids.size() + 1, kNoRow);
      std::uint32_t* __restrict out = places.data();
      std::uint32_t place = 0;
      for (const std::uint32_t number : numbers) out[number] = place++ | (wanted[number] - 1U);
    }
    // An eighth more than these entities' share. A filter that hasn't run is guessed to pass a few.
    const std::size_t share = known.most_rows * numbers.size() / roster_.ids.size();
    const std::size_t room = known.is_counted ? share + (share / 8) : share / 8;
    known.held = step.pass ? SC_TRY(Scan(step, places, room)) : List(step, places);
  }
  return true;
}

Result<HeldRows> Reader::Scan(const StepPlan& step, const Indexes& places, std::size_t room) {
  HeldRows held;
  held.columns.resize(step.width);
  for (const std::size_t column : step.columns_read) held.columns[column] = HeldColumn(room);
  Indexes owners = Indexes::WithRoom(room);
  for (const Roster::Part& part : roster_.parts[step.origin]) {
    const Indexes place_of = Take(places, part.numbers);
    const auto take = [&](Selection& passing) -> Result<bool> {
      Selection all = SC_TRY(Exchanged(step, passing));
      if (all.size() == 0) return true;
      auto* of_rows = scan::Take<std::uint32_t>(all.size());
      scan::Pick(place_of.data(), sizeof *of_rows, {all.entities(), all.size()}, 0, of_rows);
      Word* is_wanted = scan::Take<Word>(fragment::WordsFor(all.size()));
      scan::MarkNumbers(of_rows, all.size(), 0, ids_.size(), is_wanted);
      const std::size_t rows = fragment::Keep(of_rows, all.size(), is_wanted, false, of_rows);
      std::copy_n(of_rows, rows, owners.Grow(rows));
      if (rows == 0 || step.columns_read.empty()) return true;
      Selection wanted =
          rows == all.size() ? all : Selection(all.block(), all.MaskWhere(is_wanted));
      for (const auto& [column, expr] :
           std::views::zip(step.columns_read, step.pass->cuboid.keys())) {
        const scan::ScratchFrame frame;
        held.columns[column].Append(
            SC_TRY(scan::EvaluateVector(scan::FormulaFor(expr, wanted), wanted)), rows);
      }
      return true;
    };
    SC_TRY(ForEachSelection(step, part, *cancelled_, *stats_, take));
  }
  held.Arrange(owners, ids_.size());
  return held;
}

HeldRows Reader::List(const StepPlan& step, const Indexes& places) const {
  const Roster::Part& part = roster_.parts[step.origin][0];
  const Indexes owners = Take(places, part.numbers);
  const Indexes kept = Where(owners.size(), [&](auto row) { return owners[row] != kNoRow; });
  return {.columns = {part.columns.begin(), part.columns.end()},
          .order = Take(part.rows, kept),
          .starts = Ranges::Of(Take(owners, kept), ids_.size() + 1).begins};
}

std::size_t Reader::CountRows(std::size_t step, std::size_t first, std::size_t count) const {
  const Indexes& starts = known_[step].held.starts;
  return starts[first + count] - starts[first];
}

Rows Reader::RowsOf(std::size_t index, std::size_t first, std::size_t count) const {
  const StepPlan& step = plan_->steps()[index];
  const HeldRows& held = known_[index].held;
  const std::size_t size = CountRows(index, first, count);
  const Ranges ranges{held.starts.Part(first, count), held.starts.Part(first + 1, count)};
  Rows rows{ranges.Numbers(size), std::vector<Field>(step.width)};
  for (std::size_t i = 0; i < step.width; ++i) {
    if (!step.needed[i]) continue;
    rows.columns[i] = held.columns[i]
                          ? held.columns[i].Take(held.order.Part(held.starts[first], size))
                          : Field{Take(ids_.Part(first, count), rows.owners)};
  }
  return rows;
}

}  // namespace shellcube::query::relation
