#include "query/relation/bundles.h"

#include <hwy/contrib/sort/vqsort.h>

#include <ranges>

#include "base/packing.h"
#include "base/work.h"
#include "query/relation/kernels.h"
#include "query/scan/slice_range.h"

namespace shellcube::query::relation {
namespace {

// Rows wait until each slice has about a block of them, within these bounds. The least fit the
// second-level cache.
constexpr std::size_t kLeastWaitingRows = 1 << 13;
constexpr std::size_t kMostWaitingValues = 1 << 20;
// The longer rows wait, the more can be merged. With their table, they then take about a quarter of
// the scan's memory at most.
constexpr std::size_t kBytesToCombine = 128;

// Reads one side's bundles, a column at a time.
class SideReader {
 public:
  SideReader(const StagePlan::Side& side, bool keeps_order)
      : side_(&side), keeps_order_(keeps_order) {}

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

  // Takes the place of the first Next.
  Result<Field> Hashes() {
    if (side_->keys.empty()) return Next();
    SideReader ahead = *this;
    if (keeps_order_) SC_TRY(ahead.Next());
    std::vector<Field> columns(side_->width);
    const std::size_t last = std::ranges::max(side_->keys);
    for (const std::size_t position : side_->sent) {
      if (position > last) break;
      columns[position] = SC_TRY(ahead.Next());
      if (std::ranges::contains(side_->keys, position)) ahead.values_ = {};
    }
    std::vector<Vector> keys;
    for (const std::size_t key : side_->keys)
      keys.push_back({.values = columns[key].values.data()});
    Field hashes{Array<std::int64_t>(rows_)};
    HashKeys(keys, rows_, hashes.values.data());
    return hashes;
  }

 private:
  const StagePlan::Side* side_;
  bool keeps_order_;
  std::vector<std::pair<Unpacker, std::size_t>> bundles_;
  std::size_t rows_ = 0;
  Array<std::int64_t> values_;
};

// One for each of the plan's sides.
Result<std::vector<SideReader>> ReadersOf(const StagePlan& plan, std::span<const Bundle> bundles,
                                          std::size_t memory_bytes) {
  std::vector<SideReader> readers;
  for (const StagePlan::Side& side : plan.sides) readers.emplace_back(side, plan.keeps_order);
  std::size_t rows = 0;
  std::size_t values = 0;
  for (const Bundle& bundle : bundles) {
    Unpacker in(bundle.bytes);
    const auto side = std::ranges::find(plan.sides, in.Number(), &StagePlan::Side::step);
    if (side == plan.sides.end() || bundle.rows == 0) return MalformedExchange();
    readers[side - plan.sides.begin()].Add(in, bundle.rows);
    rows += bundle.rows;
    values += bundle.rows * (side->sent.size() + (plan.keeps_order ? 2 : 1));
  }
  if (plan.most_rows != 0 && rows > plan.most_rows) return MoreThanPlanned();
  if (rows >= kMostRows || 9 * values > memory_bytes) return scan::OutOfMemory(memory_bytes);
  return readers;
}

// Both give a word for each row of the sides in turn, with its hash above its number.
Result<Array<std::uint64_t>> InOrderOfHash(std::span<SideReader> sides, std::size_t rows) {
  Array<std::uint64_t> words(rows);
  for (std::size_t row = 0; SideReader& side : sides) {
    const Field hashes = SC_TRY(side.Hashes());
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
    const Field hashes = SC_TRY(side.Hashes());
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

Bundler::Bundler(const Plan& plan, bool keeps_order, std::size_t memory_limit_bytes)
    : plan_(plan), keeps_order_(keeps_order) {
  for (const auto& [index, step] : std::views::enumerate(plan.steps())) {
    if (step.readers == 0 || !step.message->has_exchange()) continue;
    const pb::Step::Exchange& exchange = step.message->exchange();
    to_entities_ = exchange.to_entities();
    slice_bits_ = exchange.slice_bits();
    first_slice_ = exchange.first_slice();
    slices_ = exchange.end_slice() - first_slice_;
    steps_.push_back(index);
    Side& side = sides_.emplace_back();
    side.sends_entities = SentKeys(exchange, step.needed).empty();
    const auto shown = std::count(step.needed.begin(), step.needed.end() - 1, true);
    side.waiting.resize(shown + (keeps_order ? 2 : 1));
    if (exchange.totals().empty()) continue;
    std::vector<Combiner::Total> totals{pb::Step::Exchange::KEY};
    if (keeps_order) totals.push_back(pb::Step::Exchange::MIN);
    for (int position = 0; position < exchange.totals_size(); ++position) {
      if (step.needed[position]) totals.push_back(exchange.totals(position));
    }
    side.combiner.emplace(std::move(totals));
  }
  for (Side& side : sides_) {
    const std::size_t values = side.waiting.size() * sides_.size();
    const std::size_t to_combine =
        side.combiner ? memory_limit_bytes / kBytesToCombine / values : 0;
    side.enough_rows = std::min(std::max({kPackedBlock * slices_, kLeastWaitingRows, to_combine}),
                                kMostWaitingValues / values);
  }
}

void Bundler::Add(std::span<const Rows> of_steps, const Array<std::int64_t>& ids) {
  for (const auto& [index, rows] : std::views::enumerate(of_steps)) {
    if (rows.size() == 0) continue;
    const StepPlan& step = plan_.steps()[steps_[index]];
    Side& side = sides_[index];
    auto next = side.waiting.begin();
    next++->Append(rows.columns.back());
    if (keeps_order_) next++->Append({Take(ids, rows.owners)});
    for (std::size_t position = 0; position < step.input_width; ++position) {
      if (step.needed[position]) next++->Append(rows.columns[position]);
    }
    if (side.combiner) side.combiner->Combine(side.waiting);
    if (side.waiting.front().size() >= side.enough_rows) Pack(index);
  }
}

void Bundler::Pack(std::size_t index) {
  Side& side = sides_[index];
  std::vector<Field>& waiting = side.waiting;
  const Indexes slices(waiting.front().size());
  std::ranges::transform(
      waiting.front().values, slices.begin(),
      [is_entity = to_entities_, bits = slice_bits_, first = first_slice_](std::int64_t owner) {
        return SliceOfOwner(owner, is_entity, bits) - first;
      });
  const Indexes order = OrderOf(slices, slices_);
  const Ranges ranges = Classes::Of(Take(slices, order)).ranges;
  std::vector<Packer> packers(ranges.size());
  for (Packer& out : packers) out.Number(steps_[index]);
  for (const Field& column : waiting | std::views::drop(side.sends_entities ? 0 : 1)) {
    const Field ordered = Take(column, order);
    for (auto [out, begin, end] : std::views::zip(packers, ranges.begins, ranges.ends)) {
      const Field own = ordered.Part(begin, end - begin);
      out.Ints(own.values);
      out.Flags(own.nulls);
    }
  }
  for (Field& column : waiting) {
    column.values.Shrink(0);
    column.nulls = {};
  }
  if (side.combiner) side.combiner->Clear();
  for (auto [out, begin, end] : std::views::zip(packers, ranges.begins, ranges.ends)) {
    Bundle& bundle = bundles_.emplace_back(first_slice_ + slices[order[begin]], end - begin,
                                           std::move(out).Finish());
    bundle.bytes.shrink_to_fit();
    bytes_ += bundle.memory_bytes();
  }
}

std::vector<Bundle> Bundler::Finish() && {
  for (std::size_t side = 0; side < steps_.size(); ++side) {
    if (sides_[side].waiting.front().size() != 0) Pack(side);
  }
  return std::move(bundles_);
}

Result<ReceivedRows> ReceivedRows::Of(const StagePlan& plan, std::span<const Bundle> bundles,
                                      std::size_t memory_bytes) {
  std::vector<SideReader> readers = SC_TRY(ReadersOf(plan, bundles, memory_bytes));
  std::size_t rows = 0;
  for (const SideReader& reader : readers) rows += reader.rows();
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

Result<ReturnedRows> ReturnedRows::Of(const StagePlan& plan, std::span<const Bundle> bundles,
                                      SliceId id, std::size_t memory_bytes) {
  const auto slice_of = [&](std::uint64_t hash) { return hash >> (32 - plan.slice_bits); };
  const std::span own(
      std::ranges::lower_bound(bundles, slice_of(scan::StartOf(id)), {}, &Bundle::slice),
      std::ranges::upper_bound(bundles, slice_of(scan::LastOf(id)), {}, &Bundle::slice));
  std::vector<SideReader> readers = SC_TRY(ReadersOf(plan, own, memory_bytes));
  ReturnedRows returned;
  for (auto [side, reader] : std::views::zip(plan.sides, readers)) {
    const Indexes all = Iota(reader.rows());
    std::vector<Key> keys;
    keys.push_back({Take(SC_TRY(reader.Next()), all)});
    if (plan.keeps_order) keys.push_back({SC_TRY(reader.Next())});
    const Indexes order = Sort(Indexes(all.size(), 0), keys, 0).RowsAt(all);
    Side& held = returned.sides[side.step];
    held.ids = Take(keys.front().field.values, order);
    held.columns.resize(side.width);
    for (const std::size_t position : side.sent)
      held.columns[position] = Take(SC_TRY(reader.Next()), order);
  }
  return returned;
}

}  // namespace shellcube::query::relation
