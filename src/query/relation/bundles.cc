#include "query/relation/bundles.h"

#include <hwy/contrib/sort/vqsort.h>

#include <ranges>

#include "base/packing.h"
#include "base/work.h"
#include "query/relation/kernels.h"

namespace shellcube::query::relation {
namespace {

// Rows wait until each slice has about a block of them, within these bounds. The least fit the
// second-level cache.
constexpr std::size_t kLeastWaitingRows = 1 << 13;
constexpr std::size_t kMostWaitingValues = 1 << 20;

// Reads one side's bundles, a column at a time.
class SideReader {
 public:
  void Add(Unpacker in, std::size_t rows) {
    bundles_.emplace_back(in, rows);
    rows_ += rows;
  }
  [[nodiscard]] std::size_t rows() const { return rows_; }

  // The next call writes over its values, so that they stay in the cache.
  Result<Field> Next() {
    Checkpoint();
    if (!values_) values_ = Array<std::int64_t>(rows_);
    Field field{values_};
    for (std::size_t at = 0; auto& [in, rows] : bundles_) {
      const Column column = in.Values(rows);
      if (!in.ok()) return MalformedExchange();
      std::ranges::copy(column.values, &values_[at]);
      if (std::ranges::contains(column.nulls, 1)) {
        if (!field.nulls) field.nulls = Flags(rows_, 0);
        std::ranges::copy(column.nulls, &field.nulls[at]);
      }
      at += rows;
    }
    return field;
  }

 private:
  std::vector<std::pair<Unpacker, std::size_t>> bundles_;
  std::size_t rows_ = 0;
  Array<std::int64_t> values_;
};

// Both give a word for each row of the sides in turn, with its hash above its number.
Result<Array<std::uint64_t>> InOrderOfHash(std::span<SideReader> sides, std::size_t rows) {
  Array<std::uint64_t> words(rows);
  for (std::size_t row = 0; SideReader& side : sides) {
    const Field hashes = SC_TRY(side.Next());
    std::ranges::transform(hashes.values, &words[row],
                           [&](std::uint64_t hash) { return hash << 32 | row++; });
  }
  hwy::VQSort(words.data(), rows, hwy::SortAscending());
  return words;
}

Result<Array<std::uint64_t>> InOrderOfHashAndEntity(std::span<SideReader> sides, std::size_t rows) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  const Array<hwy::uint128_t> wide(rows);
  for (std::size_t row = 0; SideReader& side : sides) {
    const std::span own(&wide[row], side.rows());
    const Field hashes = SC_TRY(side.Next());
    for (auto [word, hash] : std::views::zip(own, hashes.values)) word.hi = hash;
    const Field entities = SC_TRY(side.Next());
    for (auto [word, id] : std::views::zip(own, entities.values)) {
      const std::uint64_t entity = id ^ kSign;
      word = {.lo = entity << 32 | row++, .hi = word.hi << 32 | entity >> 32};
    }
  }
  hwy::VQSort(wide.data(), rows, hwy::SortAscending());
  Array<std::uint64_t> words(rows);
  std::ranges::transform(wide, words.begin(), [](const hwy::uint128_t& word) {
    return word.hi >> 32 << 32 | static_cast<std::uint32_t>(word.lo);
  });
  return words;
}

}  // namespace

Bundler::Bundler(const Plan& plan, bool keeps_order) : plan_(plan), keeps_order_(keeps_order) {
  for (const auto& [index, step] : std::views::enumerate(plan.steps())) {
    if (step.readers == 0 || !step.message->has_exchange()) continue;
    const pb::Step::Exchange& exchange = step.message->exchange();
    slice_bits_ = exchange.slice_bits();
    first_slice_ = exchange.first_slice();
    slices_ = exchange.end_slice() - first_slice_;
    steps_.push_back(index);
    const auto shown = std::count(step.needed.begin(), step.needed.end() - 1, true);
    waiting_.emplace_back(shown + (keeps_order ? 2 : 1));
  }
}

void Bundler::Add(std::span<const Rows> of_steps, const Array<std::int64_t>& ids) {
  for (const auto& [side, rows] : std::views::enumerate(of_steps)) {
    if (rows.size() == 0) continue;
    const StepPlan& step = plan_.steps()[steps_[side]];
    std::vector<Field>& waiting = waiting_[side];
    auto next = waiting.begin();
    next++->Append(rows.columns.back());
    if (keeps_order_) next++->Append({Take(ids, rows.owners)});
    for (std::size_t position = 0; position < step.input_width; ++position) {
      if (step.needed[position]) next++->Append(rows.columns[position]);
    }
    const std::size_t enough = std::min(std::max(kPackedBlock * slices_, kLeastWaitingRows),
                                        kMostWaitingValues / waiting.size() / steps_.size());
    if (waiting.front().size() >= enough) Pack(side);
  }
}

void Bundler::Pack(std::size_t side) {
  std::vector<Field>& waiting = waiting_[side];
  const Indexes slices(waiting.front().size());
  std::ranges::transform(waiting.front().values, slices.begin(),
                         [shift = 32 - slice_bits_, first = first_slice_](std::int64_t hash) {
                           return (hash >> shift) - first;
                         });
  const Indexes order = OrderOf(slices, slices_);
  const Ranges ranges = Classes::Of(Take(slices, order)).ranges;
  std::vector<Packer> packers(ranges.size());
  for (Packer& out : packers) out.Number(steps_[side]);
  for (Field& column : waiting) {
    const Field ordered = Take(column, order);
    for (auto [out, begin, end] : std::views::zip(packers, ranges.begins, ranges.ends)) {
      const Field own = ordered.Part(begin, end - begin);
      out.Ints(own.values);
      out.Flags(own.nulls);
    }
    column.values.Shrink(0);
    column.nulls = {};
  }
  for (auto [out, begin, end] : std::views::zip(packers, ranges.begins, ranges.ends)) {
    Bundle& bundle = bundles_.emplace_back(first_slice_ + slices[order[begin]], end - begin,
                                           std::move(out).Finish());
    bundle.bytes.shrink_to_fit();
    bytes_ += bundle.memory_bytes();
  }
}

std::vector<Bundle> Bundler::Finish() && {
  for (std::size_t side = 0; side < steps_.size(); ++side) {
    if (waiting_[side].front().size() != 0) Pack(side);
  }
  return std::move(bundles_);
}

Result<ReceivedRows> ReceivedRows::Of(const ExchangePlan& plan, std::span<const Bundle> bundles,
                                      std::size_t memory_bytes) {
  std::vector<SideReader> readers(plan.sides.size());
  std::size_t rows = 0;
  std::size_t values = 0;
  for (const Bundle& bundle : bundles) {
    Unpacker in(bundle.bytes);
    const auto side = std::ranges::find(plan.sides, in.Number(), &ExchangePlan::Side::step);
    if (side == plan.sides.end() || bundle.rows == 0) return MalformedExchange();
    readers[side - plan.sides.begin()].Add(in, bundle.rows);
    rows += bundle.rows;
    values += bundle.rows * (side->sent.size() + (plan.keeps_order ? 2 : 1));
  }
  if (rows >= kNoRow || 9 * values > memory_bytes) return scan::OutOfMemory(memory_bytes);

  const Array<std::uint64_t> words = SC_TRY(plan.keeps_order ? InOrderOfHashAndEntity(readers, rows)
                                                             : InOrderOfHash(readers, rows));
  const Indexes owners(rows);
  Indexes firsts(rows);
  firsts.Shrink(NumberStretches(words.data(), rows, 32, owners.data(), firsts.data()));
  ReceivedRows received;
  received.id_ = SliceId{(1U << plan.slice_bits) | bundles.front().slice};
  received.ids_ = Array<std::int64_t>(firsts.size());
  std::ranges::transform(firsts, received.ids_.begin(), [&](auto row) { return words[row] >> 32; });

  for (std::uint32_t first = 0; auto [side, reader] : std::views::zip(plan.sides, readers)) {
    const Indexes order(reader.rows());
    const Indexes own_owners(reader.rows());
    for (std::size_t place = 0, taken = 0; place < rows; ++place) {
      const std::uint32_t row = static_cast<std::uint32_t>(words[place]) - first;
      order[taken] = row;
      own_owners[taken] = owners[place];
      taken += row < order.size() ? 1 : 0;
    }
    first += reader.rows();
    Side& held = received.sides_[side.step];
    held.starts = Ranges::Of(own_owners, firsts.size() + 1).begins;
    held.columns.resize(side.width);
    for (const std::size_t position : side.sent)
      held.columns[position] = Take(SC_TRY(reader.Next()), order);
  }
  return received;
}

std::size_t ReceivedRows::CountRows(std::size_t step, std::size_t first, std::size_t count) const {
  const Indexes& starts = sides_.at(step).starts;
  return starts[first + count] - starts[first];
}

Rows ReceivedRows::RowsOf(std::size_t step, std::size_t first, std::size_t count) const {
  const Side& side = sides_.at(step);
  const std::size_t size = CountRows(step, first, count);
  const Ranges ranges{side.starts.Part(first, count), side.starts.Part(first + 1, count)};
  Rows rows{.owners = ranges.Numbers(size)};
  for (const Field& column : side.columns)
    rows.columns.push_back(column.Part(side.starts[first], size));
  return rows;
}

}  // namespace shellcube::query::relation
