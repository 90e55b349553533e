#include "cube/people.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "cube/learned.h"

namespace shellcube::cube {
namespace {

// An array of more would miss the cache as a hash table does, and take longer to clear.
constexpr std::uint64_t kMostListed = 1 << 20;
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
// the `apart` levels, and one of its rows stands for it. A cell's number is its labels' places in
// mixed radix.
class PeopleCounter::Pass {
 public:
  Pass(const PeopleCounter& counter, const pb::LearnedCuboid& cuboid, std::uint64_t most_cells)
      : counter_(counter), cuboid_(cuboid) {
    for (const std::uint32_t id : cuboid.levels()) {
      const Labels& labels = *labels_.emplace_back(&counter.labels_.at(id));
      overflows_ |= __builtin_mul_overflow(cells_, labels.all.size(), &cells_);
    }
    if (!overflows_ && cells_ <= std::min(kMostListed, most_cells)) listed_.resize(cells_);
  }

  [[nodiscard]] bool overflows() const { return overflows_; }
  [[nodiscard]] std::size_t hashed_cells() const { return hashed_.size(); }

  // Returns a level that varies, if there is one.
  std::optional<std::uint32_t> AddBlock(std::size_t index, std::uint32_t begin, std::uint32_t end) {
    const Visits& visits = counter_.visits_[index];
    if (begin == 0) Start(visits);
    begin_ = begin;
    rows_ = end - begin;
    if (numbers_.size() < rows_) {
      numbers_.resize(rows_);
      entry_of_.resize(rows_);
      earlier_.resize(rows_);
      chosen_.resize(rows_);
    }
    FindEntries(visits.is_first().data() + begin);
    if (unsorted_ != nullptr || !unproven_.empty()) NumberEntries();
    if (unsorted_ != nullptr) ChooseLatestRows();
    for (const auto [id, level] : unproven_) {
      if (Varies(*level)) return id;
    }
    AddEntries(index, visits.sign() == Sign::kAdd ? 1 : -1);
    return std::nullopt;
  }

  // The cells whose counts have changed since the last call.
  query::GroupTable TakeCells() {
    std::vector<std::pair<std::uint64_t, std::int32_t>> counts;
    for (const auto [cell, count] : std::exchange(hashed_, {})) {
      if (count != 0) counts.emplace_back(cell, count);
    }
    std::ranges::sort(counts);
    for (auto [cell, count] : std::views::enumerate(listed_)) {
      if (count != 0) counts.emplace_back(cell, std::exchange(count, 0));
    }
    query::GroupTable table{.rows = counts.size(), .keys = std::vector<Column>(labels_.size())};
    for (auto [key, labels] : std::views::zip(table.keys, labels_) | std::views::reverse) {
      for (std::uint64_t& cell : counts | std::views::keys) {
        key.push_back(labels->all[cell % labels->all.size()]);
        cell /= labels->all.size();
      }
    }
    Column& people = table.aggregates.emplace_back().column;
    for (const std::int32_t count : counts | std::views::values) people.push_back(count);
    return table;
  }

 private:
  void Start(const Visits& visits) {
    const pb::People& people = cuboid_.people();
    levels_.clear();
    apart_.clear();
    unproven_.clear();
    unsorted_ = nullptr;
    combinations_ = 1;
    for (const std::uint32_t id : cuboid_.levels()) {
      const Visits::Level* level = levels_.emplace_back(&visits.levels().at(id));
      if (level->is_constant) continue;
      if (id == people.latest()) {
        if (id != visits.sorted_by()) unsorted_ = level;
      } else if (std::ranges::contains(people.apart(), id)) {
        combinations_ *= apart_.emplace_back(level)->labels.size();
      } else if (std::ranges::find_first_of(level->follows, people.apart()) ==
                 level->follows.end()) {
        unproven_.emplace_back(id, level);
      }
    }
  }

  void NumberCombinations() {
    const std::span numbers(numbers_.data(), rows_);
    std::ranges::fill(numbers, 0);
    for (const Visits::Level* level : apart_) {
      WithCodes(*level, begin_, [numbers, radix = level->labels.size()](const auto* codes) {
        for (std::size_t row = 0; row < numbers.size(); ++row)
          numbers[row] = (numbers[row] * radix) + codes[row];
      });
    }
    std::uint64_t slots = combinations_;
    if (combinations_ > kMostListed) {
      renumbered_.erase(renumbered_.begin(), renumbered_.end());
      for (std::uint64_t& number : numbers)
        number = renumbered_.try_emplace(number, renumbered_.size()).first->second;
      slots = renumbered_.size();
    }
    if (slots_.size() < slots) slots_.resize(slots);
  }

  // Chooses each entry's first row. Whether a row is one is as good as random, so nothing here
  // branches on that, and no row waits for what an earlier one has read.
  void FindEntries(const std::uint8_t* is_first) {
    NumberCombinations();
    const std::uint64_t* const numbers = numbers_.data();
    std::uint32_t* const slots = slots_.data();
    std::uint32_t* const earlier = earlier_.data();
    std::uint64_t* chosen = chosen_.data();
    const std::uint32_t base = next_row_;
    std::uint32_t own = base;  // The entity's first row.
    for (std::uint32_t row = 0, rows = rows_; row < rows; ++row) {
      own = std::max(own, (base + row) & -std::uint32_t{is_first[row]});
      const std::uint32_t last = std::exchange(slots[numbers[row]], base + row);
      earlier[row] = last - base;
      *chosen = row;
      chosen += static_cast<std::size_t>(last < own);
    }
    entries_ = chosen - chosen_.data();
    next_row_ += rows_;
  }

  void NumberEntries() {
    std::uint32_t* const earlier = earlier_.data();
    std::uint32_t* const entry_of = entry_of_.data();
    for (std::uint32_t entry = 0; const std::uint64_t row : std::span(chosen_).first(entries_)) {
      earlier[row] = row;
      entry_of[row] = entry++;
    }
    for (std::size_t row = 0, rows = rows_; row < rows; ++row)
      entry_of[row] = entry_of[earlier[row]];
  }

  void ChooseLatestRows() {
    const std::span chosen(chosen_.data(), entries_);
    const std::span entry_of(entry_of_.data(), rows_);
    std::ranges::fill(chosen, 0);
    WithCodes(*unsorted_, begin_, [chosen, entry_of](const auto* codes) {
      for (std::size_t row = 0; row < entry_of.size(); ++row) {
        std::uint64_t& best = chosen[entry_of[row]];
        best = std::max(best, (std::uint64_t{codes[row]} << 32) | row);
      }
    });
    for (std::uint64_t& best : chosen) best = static_cast<std::uint32_t>(best);
  }

  [[nodiscard]] bool Varies(const Visits::Level& level) const {
    std::uint32_t differences = 0;
    WithCodes(level, begin_, [&](const auto* codes) {
      for (std::size_t row = 0; row < rows_; ++row)
        differences |= codes[row] ^ codes[chosen_[entry_of_[row]]];
    });
    return differences != 0;
  }

  void AddEntries(std::size_t index, std::int32_t step) {
    const std::span cells(numbers_.data(), entries_);
    const std::uint64_t* const chosen = chosen_.data();
    std::ranges::fill(cells, 0);
    for (const auto [level, labels] : std::views::zip(levels_, labels_)) {
      const std::uint32_t* const places = labels->places[index].data();
      WithCodes(*level, begin_, [=, radix = labels->all.size()](const auto* codes) {
        for (std::size_t entry = 0; entry < cells.size(); ++entry)
          cells[entry] = (cells[entry] * radix) + places[codes[chosen[entry]]];
      });
    }
    if (listed_.empty()) {
      for (const std::uint64_t cell : cells) hashed_[cell] += step;
    } else {
      for (const std::uint64_t cell : cells) listed_[cell] += step;
    }
  }

  const PeopleCounter& counter_;
  const pb::LearnedCuboid& cuboid_;
  std::vector<const Labels*> labels_;  // For each of the cuboid's levels.
  std::uint64_t cells_ = 1;            // That there could be.
  bool overflows_ = false;
  std::vector<std::int32_t> listed_;  // The counts are in one of these two.
  absl::flat_hash_map<std::uint64_t, std::int32_t> hashed_;

  // Of the visits that the block is in.
  std::vector<const Visits::Level*> levels_;
  std::vector<const Visits::Level*> apart_;  // Those that tell an entity's rows apart.
  std::vector<std::pair<std::uint32_t, const Visits::Level*>> unproven_;
  const Visits::Level* unsorted_ = nullptr;  // The latest level, unless the rows descend by it.
  std::uint64_t combinations_ = 1;

  // Here rows are numbered on from block to block, so that it is never cleared.
  std::vector<std::uint32_t> slots_;  // Each combination's last row.
  std::uint32_t next_row_ = 1;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> renumbered_;

  std::size_t begin_ = 0;
  std::size_t rows_ = 0;
  std::size_t entries_ = 0;
  std::vector<std::uint64_t> numbers_;  // Of each row's combination, and then of each entry's cell.
  std::vector<std::uint32_t>
      earlier_;  // For each row but an entry's first, the entry's last before.
  std::vector<std::uint32_t> entry_of_;  // For each row, from 0.
  std::vector<std::uint64_t> chosen_;    // For each entry, its row.
};

PeopleCounter::PeopleCounter(std::vector<Visits> all) : visits_(std::move(all)) {
  for (const Visits& visits : visits_) {
    rows_ += visits.rows();
    for (const auto& [id, level] : visits.levels()) {
      std::vector<Value> joined;
      std::ranges::set_union(labels_[id].all, level.labels, std::back_inserter(joined));
      labels_[id].all = std::move(joined);
    }
  }
  SC_CHECK(std::in_range<std::int32_t>(rows_));
  for (auto& [id, labels] : labels_) {
    for (const Visits& visits : visits_) {
      std::vector<std::uint32_t>& places = labels.places.emplace_back();
      for (std::uint32_t place = 0; const Value& label : visits.levels().at(id).labels) {
        while (labels.all[place] != label) ++place;
        places.push_back(place);
      }
    }
  }
}

std::uint64_t PeopleCounter::MostBytes(const pb::LearnedCuboid& cuboid) const {
  auto cells = 1.0;
  for (const std::uint32_t id : cuboid.levels())
    cells *= static_cast<double>(labels_.at(id).all.size());
  return BytesOfCell(cuboid) *
         static_cast<std::uint64_t>(std::min(cells, 2 * static_cast<double>(rows_)));
}

Result<std::optional<std::uint32_t>> PeopleCounter::Count(
    const pb::LearnedCuboid& cuboid, std::uint64_t reserved_bytes,
    absl::FunctionRef<Status(Piece)> send) const {
  const auto give_up = [&](std::optional<std::uint32_t> varying) {
    CubeWriter writer;
    writer.StartLearned(cuboid, kStates, 0);
    return send(std::move(writer).Finish()).transform([&] { return varying; });
  };
  const std::uint64_t most_cells = reserved_bytes / BytesOfCell(cuboid);
  Pass pass(*this, cuboid, most_cells);
  if (pass.overflows()) return give_up({});
  std::int64_t facts = 0;
  for (const auto [index, visits] : std::views::enumerate(visits_)) {
    for (std::uint32_t begin = 0; const std::uint32_t end : visits.block_ends()) {
      if (const auto varying = pass.AddBlock(index, begin, end)) return give_up(varying);
      const std::int64_t rows = end - std::exchange(begin, end);
      facts += visits.sign() == Sign::kAdd ? rows : -rows;
      const bool is_last = &visits == &visits_.back() && end == visits.rows();
      if (!is_last && pass.hashed_cells() <= most_cells) continue;
      const query::GroupTable cells = pass.TakeCells();
      if (cells.rows > MostCells(cuboid)) return give_up({});
      CubeWriter writer;
      writer.StartLearned(cuboid, kStates, std::exchange(facts, 0));
      AddParts(cuboid, cells, writer);
      SC_TRY(send(std::move(writer).Finish()));
    }
  }
  return std::nullopt;
}

}  // namespace shellcube::cube
