#include "query/scan/group/queue_totals.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

using Limits = std::numeric_limits<std::int64_t>;

// Of a code that joins a group with an entity.
constexpr int kEntityBits = 36;

// Some rows of one input. A row that lacks the flag has a value of 0.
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

QueueTotals::QueueTotals(const ManyGroupsPlan& plan, std::size_t expected_groups)
    : plan_(plan), room_(expected_groups), numbering_(expected_groups) {
  for (const auto& output : plan.outputs) states_.push_back(EmptyStates(output.kind, room_));
}

std::span<const std::uint32_t> QueueTotals::Number(std::span<const std::uint64_t> codes) {
  if (groups_.size() < codes.size()) groups_.resize(codes.size());
  numbering_.NumberAll(codes, groups_.data());
  if (numbering_.size() > room_) {
    room_ = numbering_.size() * 3 / 2;
    for (auto [output, states] : std::views::zip(plan_.outputs, states_)) {
      Resize(output.kind, room_, states);
    }
  }
  return {groups_.data(), codes.size()};
}

void QueueTotals::Add(const CodedGroups& groups) {
  const std::span<const std::uint32_t> ids = Number(groups.codes);
  for (auto [output, from, into] : std::views::zip(plan_.outputs, groups.states, states_)) {
    Fold(output.kind, from, ids, into);
  }
}

void QueueTotals::BeginQueue(std::size_t rows) {
  pairs_.clear();
  for (const auto& output : plan_.outputs) {
    if (plan_.inputs[output.input].is_entity) pairs_.emplace_back(rows);
  }
}

void QueueTotals::Add(std::span<const std::uint64_t> codes, const std::uint64_t* page) {
  const std::span<const std::uint32_t> groups = Number(codes);
  auto pairs = pairs_.begin();
  for (auto [output, states] : std::views::zip(plan_.outputs, states_)) {
    const ManyGroupsPlan::Input& input = plan_.inputs[output.input];
    const Rows rows{.groups = groups,
                    .codes = page,
                    .values = page + (input.word * ManyGroupsPlan::kPageRows),
                    .flag = input.flag};
    input.is_entity ? CountEntities(rows, *pairs++, states) : AddRows(output.kind, rows, states);
  }
}

CodedGroups QueueTotals::Finish() && {
  for (auto [output, states] : std::views::zip(plan_.outputs, states_)) {
    Resize(output.kind, numbering_.size(), states);
  }
  return {.codes = {numbering_.codes().begin(), numbering_.codes().end()},
          .states = std::move(states_)};
}

}  // namespace shellcube::query::scan
