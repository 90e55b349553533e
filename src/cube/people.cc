#include "cube/people.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "cube/cell_list.h"
#include "cube/lanes.h"
#include "cube/size_limits.h"
#include "query/scan/kernels.h"

namespace shellcube::cube {
namespace {

// An array of more would miss the cache as a hash table does, and take longer to clear.
constexpr std::uint64_t kMostListed = 1 << 20;
// In entries: far enough for a cell to arrive from memory before it is added to.
constexpr std::size_t kLookAhead = 12;
constexpr std::array kStates = {kRowCount};

// In a hash table, then unpacked, then packed.
std::uint64_t BytesOfCell(const pb::LearnedCuboid& cuboid) {
  constexpr std::uint64_t kHashedBytes = 48;
  return kHashedBytes + (2 * UnpackedBytes(cuboid.levels_size(), kStates));
}

// Calls `use` with the level's codes, from that row on.
void WithCodes(const Visits::Level& level, std::size_t row, const auto& use) {
  std::visit([&](const auto& codes) { use(codes.data() + row); }, level.codes);
}

}  // namespace

bool AddsUp(const pb::People& people, const pb::PeopleForm& form) {
  return std::ranges::includes(form.single(), people.apart()) &&
         (!std::ranges::contains(form.levels(), people.latest()) ||
          std::ranges::contains(form.since(), people.latest()));
}

// One cuboid's count, a block of rows at a time. An *entry* is an entity with one combination of
// the `apart` levels, and one of its rows stands for it. A cell's number is its codes in mixed
// radix. Whether a row begins an entry is as good as random, so nothing branches on that.
class PeopleCounter::Pass {
 public:
  Pass(const PeopleCounter& counter, const pb::LearnedCuboid& cuboid, std::uint64_t most_cells,
       FirstRows& last)
      : cuboid_(cuboid), last_(last) {
    for (const std::uint32_t id : cuboid.levels()) {
      const std::vector<Value>& labels = *labels_.emplace_back(&counter.labels_.at(id));
      overflows_ |= __builtin_mul_overflow(cells_, labels.size(), &cells_);
    }
    if (!overflows_ && cells_ <= std::min(kMostListed, most_cells)) listed_.resize(cells_);
  }

  [[nodiscard]] bool overflows() const { return overflows_; }
  [[nodiscard]] std::size_t hashed_cells() const { return hashed_.size(); }

  // Returns a level that varies, if there is one.
  std::optional<std::uint32_t> AddBlock(const Visits& visits, std::uint32_t begin,
                                        std::uint32_t end) {
    if (begin == 0) Start(visits);
    begin_ = begin;
    const std::span is_first = visits.is_first().subspan(begin, end - begin);
    const std::int32_t step = visits.sign() == Sign::kAdd ? 1 : -1;
    if (unsorted_ == nullptr && unproven_.empty() && combinations_ <= kMostListed &&
        std::in_range<std::uint32_t>(cells_)) {
      Add(CellsOfFirstRows(is_first), step);
      return std::nullopt;
    }
    ChooseRows(NumberEntries(is_first));
    for (const auto [id, level] : unproven_) {
      if (Varies(*level)) return id;
    }
    Add(CellsOfChosenRows(), step);
    return std::nullopt;
  }

  // The cells whose counts have changed since the last call.
  query::GroupTable TakeCells() {
    std::vector<std::pair<std::uint64_t, std::int32_t>> counts;
    for (const auto [cell, count] : std::exchange(hashed_, {})) {
      if (count != 0) counts.emplace_back(cell, count);
    }
    for (auto [cell, count] : std::views::enumerate(listed_)) {
      if (count != 0) counts.emplace_back(cell, std::exchange(count, 0));
    }
    query::GroupTable table{.rows = counts.size(), .keys = std::vector<Column>(labels_.size())};
    for (auto [key, labels] : std::views::zip(table.keys, labels_) | std::views::reverse) {
      key.resize(counts.size());
      const hwy::Divisor64 radix(labels->size());
      for (std::size_t row = 0; std::uint64_t& cell : counts | std::views::keys) {
        const std::uint64_t rest = radix.Divide(cell);
        const Value label = (*labels)[std::exchange(cell, rest) - (rest * labels->size())];
        key.values[row] = label.value_or(0);
        key.nulls[row++] = label ? 0 : 1;
      }
    }
    Column& people = table.aggregates.emplace_back().column;
    for (const std::int32_t count : counts | std::views::values) people.push_back(count);
    return table;
  }

 private:
  void Start(const Visits& visits) {
    const pb::People& people = cuboid_.people();
    all_.clear();
    apart_.clear();
    unproven_.clear();
    unsorted_ = nullptr;
    combinations_ = 1;
    std::vector<std::uint32_t> apart;
    for (const auto [id, labels] : std::views::zip(cuboid_.levels(), labels_)) {
      const Visits::Level* level = &visits.levels().at(id);
      WithCodes(*level, 0, [&](const auto* codes) { all_.emplace_back(codes, labels->size()); });
      if (level->is_constant) continue;
      if (id == people.latest()) {
        if (!level->descends) unsorted_ = level;
      } else if (std::ranges::contains(people.apart(), id)) {
        combinations_ *= apart_.emplace_back(all_.back()).radix;
        apart.push_back(id);
      } else if (std::ranges::find_first_of(level->follows, people.apart()) ==
                 level->follows.end()) {
        unproven_.emplace_back(id, level);
      }
    }
    if (combinations_ <= kMostListed) slots_.resize(std::max(slots_.size(), combinations_));
    std::ranges::sort(apart);
    first_rows_ = &last_.found[&visits];
    if (first_rows_->apart != apart) *first_rows_ = {.apart = std::move(apart)};
    next_word_ = 0;
  }

  // The usual case, in which an entry's first row will do, and numbers fit in 32 bits.
  std::span<const std::uint32_t> CellsOfFirstRows(std::span<const std::uint8_t> is_first) {
    const std::size_t rows = is_first.size();
    narrow_numbers_.resize(std::max(narrow_numbers_.size(), rows + fragment::kWriteAhead));
    narrow_cells_.resize(narrow_numbers_.size());
    std::vector<std::uint64_t>& bits = first_rows_->bits;
    const std::size_t word = std::exchange(next_word_, next_word_ + fragment::WordsFor(rows));
    if (word == bits.size()) {
      bits.resize(next_word_);
      MarkFirstRows(is_first, &bits[word]);
    }
    JoinDigits(all_, begin_, std::span(narrow_numbers_).first(rows));
    return {narrow_cells_.data(),
            fragment::Keep(narrow_numbers_.data(), rows, &bits[word], false, narrow_cells_.data())};
  }

  void MarkFirstRows(std::span<const std::uint8_t> is_first, std::uint64_t* bits) {
    const std::size_t rows = is_first.size();
    JoinDigits(apart_, begin_, std::span(narrow_numbers_).first(rows));
    const std::uint32_t* __restrict combinations = narrow_numbers_.data();
    std::uint32_t* __restrict slots = slots_.data();
    std::uint32_t* __restrict ages = narrow_cells_.data();
    std::uint32_t entity = last_stamp_;
#pragma GCC unroll 4
    for (std::size_t row = 0; row < rows; ++row) {
      entity += is_first[row];
      ages[row] = entity - std::exchange(slots[combinations[row]], entity);
    }
    last_stamp_ = entity;
    query::scan::MarkNumbers(narrow_cells_.data(), rows, 1, UINT32_MAX, bits);
  }

  // Returns how many there are.
  std::size_t NumberEntries(std::span<const std::uint8_t> is_first) {
    numbers_.assign(is_first.size(), 0);
    for (const Digits& place : apart_) {
      const auto append = [&, numbers = std::span(numbers_),
                           radix = place.radix](const auto* codes) {
        codes += begin_;
        for (std::size_t row = 0; row < numbers.size(); ++row)
          numbers[row] = (numbers[row] * radix) + codes[row];
      };
      std::visit(append, place.of_rows);
    }
    if (combinations_ > kMostListed) {
      renumbered_.erase(renumbered_.begin(), renumbered_.end());
      for (std::uint64_t& number : numbers_)
        number = renumbered_.try_emplace(number, renumbered_.size()).first->second;
      slots_.resize(std::max(slots_.size(), renumbered_.size()));
    }
    entry_of_.resize(is_first.size());
    const std::uint32_t base = last_stamp_ + 1;
    std::uint32_t next = base;
    std::uint32_t own = base;  // The entity's first entry.
    for (auto [begins, number, entry] : std::views::zip(is_first, numbers_, entry_of_)) {
      own = std::max(own, next & -std::uint32_t{begins});
      std::uint32_t& slot = slots_[number];
      const auto is_new = static_cast<std::uint32_t>(slot < own);
      slot = std::max(slot, next & -is_new);
      entry = slot - base;
      next += is_new;
    }
    last_stamp_ = next - 1;
    return next - base;
  }

  // Each entry's first, or else its first with the greatest of the latest level.
  void ChooseRows(std::size_t entries) {
    chosen_.assign(entries, 0);
    const auto choose = [&](const auto& code_of) {
      for (std::uint32_t row = 0; row < entry_of_.size(); ++row) {
        std::uint64_t& best = chosen_[entry_of_[row]];
        best = std::max(best, (std::uint64_t{code_of(row)} << 32) | ~row);
      }
    };
    if (unsorted_ == nullptr) {
      choose([](std::uint32_t /*row*/) { return 0U; });
    } else {
      WithCodes(*unsorted_, begin_, [&](const auto* codes) {
        choose([codes](std::uint32_t row) { return codes[row]; });
      });
    }
    for (std::uint64_t& best : chosen_) best = ~static_cast<std::uint32_t>(best);
  }

  [[nodiscard]] bool Varies(const Visits::Level& level) const {
    std::uint32_t differences = 0;
    WithCodes(level, begin_, [&](const auto* codes) {
      for (std::size_t row = 0; row < entry_of_.size(); ++row)
        differences |= codes[row] ^ codes[chosen_[entry_of_[row]]];
    });
    return differences != 0;
  }

  std::span<const std::uint64_t> CellsOfChosenRows() {
    numbers_.assign(chosen_.size(), 0);
    for (const Digits& place : all_) {
      const auto append = [&](const auto* codes) {
        for (auto [cell, row] : std::views::zip(numbers_, chosen_))
          cell = (cell * place.radix) + codes[begin_ + row];
      };
      std::visit(append, place.of_rows);
    }
    return numbers_;
  }

  void Add(const auto& cells, std::int32_t step) {
    if (listed_.empty()) {
      for (std::size_t i = 0; i < cells.size(); ++i) {
        if (i + kLookAhead < cells.size()) hashed_.prefetch(cells[i + kLookAhead]);
        hashed_[cells[i]] += step;
      }
    } else {
      for (const auto cell : cells) listed_[cell] += step;
    }
  }

  const pb::LearnedCuboid& cuboid_;
  FirstRows& last_;
  std::vector<const std::vector<Value>*> labels_;  // For each of the cuboid's levels.
  std::uint64_t cells_ = 1;                        // That there could be.
  bool overflows_ = false;
  std::vector<std::int32_t> listed_;  // The counts are in one of these two.
  absl::flat_hash_map<std::uint64_t, std::int32_t> hashed_;

  // Of the visits that the block is in.
  std::vector<Digits> all_;
  std::vector<Digits> apart_;  // Those that tell an entity's rows apart.
  std::vector<std::pair<std::uint32_t, const Visits::Level*>> unproven_;
  const Visits::Level* unsorted_ = nullptr;  // The latest level, unless the rows descend by it.
  std::size_t combinations_ = 1;
  FirstRows::InVisits* first_rows_ = nullptr;
  std::size_t next_word_ = 0;  // Of those.

  // For each combination, the stamp of the last entity or entry that had it. Stamps only grow, so
  // it is never cleared.
  std::vector<std::uint32_t> slots_;
  std::uint32_t last_stamp_ = 0;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> renumbered_;

  std::size_t begin_ = 0;  // Of the block.
  std::vector<std::uint32_t> narrow_numbers_;
  std::vector<std::uint32_t> narrow_cells_;
  std::vector<std::uint64_t> numbers_;  // Of each row's combination, and then of each entry's cell.
  std::vector<std::uint32_t> entry_of_;  // For each row, from 0.
  std::vector<std::uint64_t> chosen_;    // For each entry, its row.
};

PeopleCounter::PeopleCounter(const pb::TableSchema& schema, std::vector<Visits> all)
    : schema_(schema), visits_(std::move(all)) {
  for (const Visits& visits : visits_) {
    rows_ += visits.rows();
    for (const auto& [id, level] : visits.levels()) {
      std::vector<Value> joined;
      std::ranges::set_union(labels_[id], level.labels, std::back_inserter(joined));
      labels_[id] = std::move(joined);
    }
  }
  SC_CHECK(std::in_range<std::int32_t>(rows_));
  for (Visits& visits : visits_) {
    for (const auto& [id, labels] : labels_) visits.Recode(id, labels);
  }
}

std::uint64_t PeopleCounter::MostBytes(const pb::LearnedCuboid& cuboid) const {
  auto cells = 1.0;
  for (const std::uint32_t id : cuboid.levels())
    cells *= static_cast<double>(labels_.at(id).size());
  return BytesOfCell(cuboid) *
         static_cast<std::uint64_t>(std::min(cells, 2 * static_cast<double>(rows_)));
}

Result<std::optional<std::uint32_t>> PeopleCounter::Count(
    const pb::LearnedCuboid& cuboid, std::uint64_t reserved_bytes, FirstRows& last,
    absl::FunctionRef<Status(Piece)> send) const {
  const auto give_up = [&](std::optional<std::uint32_t> varying) {
    return send(GivenUpList(cuboid.id())).transform([&] { return varying; });
  };
  const std::uint64_t most_cells = reserved_bytes / BytesOfCell(cuboid);
  Pass pass(*this, cuboid, most_cells, last);
  if (pass.overflows()) return give_up({});
  std::int64_t facts = 0;
  for (const Visits& visits : visits_) {
    for (std::uint32_t begin = 0; const std::uint32_t end : visits.block_ends()) {
      if (const auto varying = pass.AddBlock(visits, begin, end)) return give_up(varying);
      const std::int64_t rows = end - std::exchange(begin, end);
      facts += visits.sign() == Sign::kAdd ? rows : -rows;
      const bool is_last = &visits == &visits_.back() && end == visits.rows();
      if (!is_last && pass.hashed_cells() <= most_cells) continue;
      Piece list = ListCells(schema_, cuboid, kStates, std::exchange(facts, 0), pass.TakeCells());
      if (!list.given_up.empty()) return give_up({});
      SC_TRY(send(std::move(list)));
    }
  }
  return std::nullopt;
}

}  // namespace shellcube::cube
