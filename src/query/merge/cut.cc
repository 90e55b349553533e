#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "base/work.h"
#include "query/aggregate/states.h"
#include "query/cuboid/screen.h"
#include "query/merge/grouping.h"
#include "query/merge/shares.h"
#include "query/relation/exchange.h"

namespace shellcube::query {
namespace {

using Rows = WorkVector<std::uint32_t>;

GroupTable Gather(const GroupTable& table, const Rows& rows) {
  GroupTable taken{.rows = rows.size()};
  for (const Column& key : table.keys) taken.keys.push_back(query::Gather(key, rows));
  for (const States& states : table.aggregates) {
    taken.aggregates.push_back(query::Gather(states, rows));
  }
  return taken;
}

// Copies the values in the order of so many of their bits from `shift` up, and gives where each
// number's values end.
Rows CopyByBits(std::span<const std::int64_t> values, int shift, int bits, std::int64_t* out) {
  Rows places(1UZ << bits);
  const std::size_t mask = places.size() - 1;
  for (const std::uint64_t value : values) ++places[(value >> shift) & mask];
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
  for (const std::int64_t value : values) {
    out[places[(static_cast<std::uint64_t>(value) >> shift) & mask]++] = value;
  }
  return places;
}

// Shows `use` the hashes a few at a time, in an order in which only near neighbours are out of
// place. Their steps then pack almost as well as sorted ones.
void InRoughOrder(std::span<const std::int64_t> hashes,
                  absl::FunctionRef<void(std::span<const std::int64_t>)> use) {
  constexpr std::size_t kCachedHashes = 16384;
  std::uint64_t differences = 0;
  for (const std::int64_t hash : hashes) differences |= hash ^ hashes[0];
  const int width = std::bit_width(differences | 1);
  const int high = std::min(std::bit_width((hashes.size() / kCachedHashes) | 1), width);
  const auto all = MakeWorkArray<std::int64_t>(hashes.size());
  WorkVector<std::int64_t> ordered;
  for (std::size_t begin = 0;
       const std::size_t end : CopyByBits(hashes, width - high, high, all.get())) {
    const std::span some(all.get() + std::exchange(begin, end), all.get() + end);
    if (some.size() > 2 * kCachedHashes && high < width) {
      InRoughOrder(some, use);
    } else if (!some.empty()) {
      Checkpoint();
      const int low = std::min(std::bit_width(some.size()), width - high);
      ordered.resize(some.size());
      CopyByBits(some, width - high - low, low, ordered.data());
      use(ordered);
    }
  }
}

class Dealer {
 public:
  Dealer(const pb::Screen& screen, std::size_t level, std::size_t pieces)
      : screen_(screen), level_(level), seed_(Mix(~level)), pieces_(pieces) {}

  [[nodiscard]] std::vector<GroupTable> ByGroups(const GroupTable& table,
                                                 std::span<const std::size_t> keys) const {
    WorkVector<std::uint64_t> hashes(table.rows, seed_);
    for (const std::size_t key : keys) {
      Checkpoint();
      const Column& column = table.keys[key];
      for (std::size_t row = 0; row < table.rows; ++row) {
        hashes[row] = Mix(hashes[row] + static_cast<std::uint64_t>(column[row].value_or(0)));
      }
    }
    std::vector<Rows> rows(pieces_);
    for (std::uint32_t row = 0; row < table.rows; ++row) rows[PieceOf(hashes[row])].push_back(row);
    std::vector<GroupTable> cut;
    for (const Rows& some : rows) cut.push_back(Gather(table, some));
    return cut;
  }

  // The first piece has every group, and the others only those with values.
  [[nodiscard]] std::vector<GroupTable> ByValues(const GroupTable& table) const {
    const std::size_t aggregates = table.aggregates.size();
    std::vector<GroupTable> cut(pieces_, {.aggregates = std::vector<States>(aggregates)});
    std::vector<Rows> rows(pieces_);
    std::vector<WorkVector<ValueBag>> bags(aggregates);
    for (std::uint32_t row = 0; row < table.rows; ++row) {
      CheckpointNowAndThen();
      for (std::size_t i = 0; i < aggregates; ++i) bags[i] = Deal(table.aggregates[i].bags[row]);
      for (std::size_t piece = 0; piece < pieces_; ++piece) {
        const auto has_values = [&](const auto& dealt) { return dealt[piece].total() > 0; };
        if (piece > 0 && std::ranges::none_of(bags, has_values)) continue;
        rows[piece].push_back(row);
        for (auto [states, dealt] : std::views::zip(cut[piece].aggregates, bags)) {
          states.column.push_back(0);
          states.bags.push_back(std::move(dealt[piece]));
        }
      }
    }
    for (auto [piece, some] : std::views::zip(cut, rows)) {
      piece.rows = some.size();
      for (const Column& key : table.keys) piece.keys.push_back(query::Gather(key, some));
    }
    return cut;
  }

 private:
  [[nodiscard]] std::size_t PieceOf(std::uint64_t hash) const {
    return ((hash >> 32) * pieces_) >> 32;
  }

  // Neighbours stay together and in order, so that the steps between them pack into a few bits.
  [[nodiscard]] WorkVector<ValueBag> DealHashes(const ValueBag& bag) const {
    const std::uint32_t first = screen_.repeats().first();
    const std::uint32_t stretches = std::max(screen_.repeats().end() - first, 1U);
    WorkVector<std::uint32_t> piece_of(1 << kStretchBits);
    for (std::uint32_t at = 0; at < piece_of.size(); ++at) {
      piece_of[at] = (level_ == 0 ? (at - first) * pieces_ / stretches : at) % pieces_;
    }
    const std::uint32_t shift = 64 - kStretchBits - screen_.dropped_bits();
    const auto piece = [&](std::int64_t hash) {
      return piece_of[(hash >> shift) & ((1 << kStretchBits) - 1)];
    };
    WorkVector<ValueBag> cut =
        CutBag({.values = bag.values, .counts = bag.counts, .tally = bag.tally}, pieces_, piece);
    const auto are_near = [shift](std::int64_t a, std::int64_t b) { return (a ^ b) >> shift == 0; };
    for (ValueBag& own : cut) own.loose.reserve(bag.loose.size() / pieces_ * 17 / 16);
    InRoughOrder(bag.loose, [&](std::span<const std::int64_t> some) {
      for (const auto stretch : some | std::views::chunk_by(are_near)) {
        WorkVector<std::int64_t>& own = cut[piece(stretch[0])].loose;
        own.insert(own.end(), stretch.begin(), stretch.end());
      }
    });
    return cut;
  }

  // A double's two zeros are one value, so they must meet.
  [[nodiscard]] WorkVector<ValueBag> Deal(const ValueBag& bag) const {
    if (screen_.has_repeats()) return DealHashes(bag);
    return CutBag(bag, pieces_, [this, negative_zero = EncodeDouble(-0.0)](std::int64_t value) {
      return PieceOf(Mix(seed_ + static_cast<std::uint64_t>(value == negative_zero ? 0 : value)));
    });
  }

  const pb::Screen& screen_;
  std::size_t level_;
  std::uint64_t seed_;
  std::size_t pieces_;
};

// The first cut finds the receiver's column, and the second its row. Slices of keys are dealt in
// turn, which gives equal pieces.
Result<std::size_t> PieceOfSlice(const pb::Step::Exchange& exchange, std::uint32_t slice,
                                 std::size_t level, std::size_t pieces) {
  if (exchange.columns() == 0 ||
      (exchange.to_entities() && std::cmp_greater_equal(slice, exchange.places_size())))
    return relation::MalformedExchange();
  const std::uint32_t place =
      exchange.to_entities() ? exchange.places(static_cast<int>(slice)) : slice;
  return (level == 0 ? place : place / exchange.columns()) % pieces;
}

bool HasWholeBags(const pb::Cuboid& cuboid, const pb::GroupingSet& set) {
  return set.guides().empty() && std::ranges::all_of(KindsOf(cuboid, set), [](StateKind kind) {
           return kind == StateKind::kValues;
         });
}

}  // namespace

Result<std::vector<Partial>> Cut(const pb::Cuboid& cuboid, const Partial& partial,
                                 std::span<const std::uint32_t> keys, std::size_t level,
                                 std::size_t pieces) {
  const auto refusal = Fail(code::kProtocol, "a partial result can't be cut as asked");
  const pb::Step::Exchange* exchange = relation::SentExchange(cuboid);
  if ((cuboid.has_row_limit() && exchange == nullptr) || pieces == 0) return refusal;
  const Dealer dealer(cuboid.screen(), level, pieces);
  std::vector<Partial> cut(pieces);
  if (cuboid.has_row_limit()) {
    for (Partial& piece : cut) piece.tables = partial.tables;
    for (const Bundle& bundle : partial.bundles) {
      CheckpointNowAndThen();
      cut[SC_TRY(PieceOfSlice(*exchange, bundle.slice, level, pieces))].bundles.push_back(bundle);
    }
  }
  for (const auto& [set, table] : std::views::zip(cuboid.sets(), partial.tables)) {
    std::vector<std::size_t> positions;
    for (const std::uint32_t key : keys) {
      if (!std::ranges::contains(set.keys(), key)) return refusal;
      positions.push_back(std::ranges::find(set.keys(), key) - set.keys().begin());
    }
    if (keys.empty() && !HasWholeBags(cuboid, set)) return refusal;
    std::vector<GroupTable> tables = table.rows == 0 ? std::vector(pieces, table)
                                     : keys.empty()  ? dealer.ByValues(table)
                                                     : dealer.ByGroups(table, positions);
    for (auto [piece, part] : std::views::zip(cut, tables)) piece.tables.push_back(std::move(part));
  }
  return cut;
}

}  // namespace shellcube::query
