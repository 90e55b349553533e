#include "cube/visits.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace shellcube::cube {
namespace {

// A count keeps about 32 bytes for each row of a block.
constexpr std::uint32_t kBlockRows = 1024;

// One level in one part. Both are null if the part lacks it.
struct Stored {
  const std::vector<std::uint32_t>* members = nullptr;
  const Column* labels = nullptr;  // Of those.
};

Stored Find(const fragment::Facts& facts, ColumnId id) {
  for (const fragment::DimensionFacts& dimension : facts.dimensions) {
    for (const auto& [level, path] : std::views::zip(dimension.levels, dimension.paths)) {
      if (level == id) return {.members = &dimension.members, .labels = &path};
    }
  }
  return {};
}

// Of the least width that will do.
decltype(Visits::Level::codes) CodesFor(std::size_t labels) {
  if (labels <= 1 << 8) return std::vector<std::uint8_t>();
  if (labels <= 1 << 16) return std::vector<std::uint16_t>();
  return std::vector<std::uint32_t>();
}

// Members are in the order of their paths, so at a coarse level most do.
bool RepeatsLabel(const Column& labels, std::size_t member) {
  return member > 0 && labels[member] == labels[member - 1];
}

// With each row's code at its place.
Visits::Level Encode(std::span<const fragment::Facts> parts, ColumnId id,
                     std::span<const std::uint32_t> places) {
  Visits::Level level;
  absl::flat_hash_map<Value, std::uint32_t> code_of;
  for (const fragment::Facts& part : parts) {
    const Column* labels = Find(part, id).labels;
    if (labels == nullptr) code_of[Value()];
    for (std::size_t member = 0; labels != nullptr && member < labels->size(); ++member) {
      if (!RepeatsLabel(*labels, member)) code_of[(*labels)[member]];
    }
  }
  level.labels = code_of | std::views::keys | std::ranges::to<std::vector>();
  std::ranges::sort(level.labels);
  for (const auto [code, label] : std::views::enumerate(level.labels)) code_of[label] = code;
  level.codes = CodesFor(level.labels.size());

  const auto fill = [&]<class Code>(std::vector<Code>& all) {
    all.resize(places.size());  // A part that lacks the level leaves NULL's code, which is 0.
    Code* const codes = all.data();
    for (const std::uint32_t* place = places.data(); const fragment::Facts& part : parts) {
      if (const auto [members, labels] = Find(part, id); labels != nullptr) {
        std::vector<Code> table(labels->size());
        for (std::size_t i = 0; i < table.size(); ++i)
          table[i] = RepeatsLabel(*labels, i) ? table[i - 1] : code_of.at((*labels)[i]);
        const Code* const of_member = table.data();
        const std::uint32_t* const member = members->data();
#pragma GCC unroll 8
        for (std::size_t row = 0, rows = part.rows; row < rows; ++row)
          codes[place[row]] = of_member[member[row]];
      }
      place += part.rows;
    }
  };
  std::visit(fill, level.codes);
  return level;
}

// The parts' rows, descending by the levels.
std::vector<std::uint32_t> LatestFirst(std::span<const fragment::Facts> parts,
                                       std::span<const ColumnId> levels, std::size_t rows) {
  std::vector<std::uint32_t> unmoved(rows);
  std::ranges::iota(unmoved, 0);
  std::vector<std::uint32_t> order = unmoved;
  for (const ColumnId id : levels | std::views::reverse) {
    const Visits::Level level = Encode(parts, id, unmoved);
    const auto sort = [&](const auto& codes) {
      std::vector<std::uint32_t> next(level.labels.size());
      for (const auto code : codes) ++next[code];
      std::exclusive_scan(next.rbegin(), next.rend(), next.rbegin(), 0U);
      for (const std::uint32_t row : std::vector(order)) order[next[codes[row]]++] = row;
    };
    std::visit(sort, level.codes);
  }
  return order;
}

// It looks only at members, and so may miss that the rows agree.
bool Follows(std::span<const fragment::Facts> parts, ColumnId id, ColumnId finer) {
  absl::flat_hash_map<Value, Value> label_of;
  return std::ranges::all_of(parts, [&](const fragment::Facts& part) {
    const Stored own = Find(part, id);
    const Stored other = Find(part, finer);
    const bool is_above =
        own.members != nullptr && own.members == other.members && own.labels < other.labels;
    return is_above &&
           std::ranges::all_of(std::views::iota(0UZ, own.labels->size()), [&](std::size_t member) {
             const Value label = (*own.labels)[member];
             if (RepeatsLabel(*own.labels, member) && RepeatsLabel(*other.labels, member))
               return true;
             return label_of.try_emplace((*other.labels)[member], label).first->second == label;
           });
  });
}

}  // namespace

Visits::Visits(std::span<const fragment::Facts> parts, std::span<const ColumnId> sorted_by,
               Sign sign)
    : sign_(sign) {
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  std::vector<std::uint32_t> next;  // First each entity's rows. `places_` has first each row's.
  for (const fragment::Facts& part : parts) {
    SC_CHECK(part.entities.size() == part.rows);
    for (const std::int64_t entity : part.entities) {
      const auto [known, is_new] = numbers.try_emplace(entity, next.size());
      if (is_new) next.push_back(0);
      ++next[places_.emplace_back(known->second)];
    }
  }
  memory_bytes_ = places_.size();
  is_first_.resize(places_.size());
  for (std::uint32_t end = 0, block = 0; std::uint32_t& start : next) {
    is_first_[end] = 1;
    end += std::exchange(start, end);
    if (end - block >= kBlockRows || end == rows()) block_ends_.push_back(block = end);
  }
  for (const std::uint32_t row : LatestFirst(parts, sorted_by, rows()))
    places_[row] = next[places_[row]]++;
}

void Visits::AddLevels(std::span<const fragment::Facts> parts, std::span<const ColumnId> levels) {
  for (const ColumnId id : levels) {
    Level& level = levels_[std::to_underlying(id)] = Encode(parts, id, places_);
    const auto study = [&]<class Code>(const std::vector<Code>& codes) {
      std::uint8_t changes = 0;
      std::uint8_t rises = 0;
      for (std::size_t row = 1; row < codes.size(); ++row) {
        changes |= static_cast<std::uint8_t>(codes[row] != codes[row - 1]) & (is_first_[row] ^ 1);
        rises |= static_cast<std::uint8_t>(codes[row] > codes[row - 1]) & (is_first_[row] ^ 1);
      }
      level.is_constant = changes == 0;
      level.descends = rises == 0;
      memory_bytes_ += (codes.size() * sizeof(Code)) + (2 * level.labels.size() * sizeof(Value));
    };
    std::visit(study, level.codes);
    for (const ColumnId finer : levels) {
      if (!level.is_constant && Follows(parts, id, finer))
        level.follows.push_back(std::to_underlying(finer));
    }
  }
}

void Visits::Recode(std::uint32_t id, std::span<const Value> all) {
  Level& level = levels_.at(id);
  const std::vector<Value> own = std::exchange(level.labels, {});
  if (own.size() == all.size()) return;
  std::vector<std::uint32_t> places;
  for (std::uint32_t place = 0; const Value& label : own) {
    while (all[place] != label) ++place;
    places.push_back(place);
  }
  const auto recode = [&](const auto& from, auto& to) {
    to.resize(from.size());
    std::ranges::transform(from, to.begin(),
                           [table = places.data()](auto code) { return table[code]; });
  };
  const auto old = std::exchange(level.codes, CodesFor(all.size()));
  std::visit(recode, old, level.codes);
}

}  // namespace shellcube::cube
