#include "cube/visits.h"

#include <algorithm>
#include <limits>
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

}  // namespace

Visits::Visits(std::span<const fragment::Facts> parts, std::span<const ColumnId> levels, Sign sign)
    : sign_(sign) {
  const std::vector<std::uint32_t> places = Arrange(parts);
  memory_bytes_ = places.size();
  for (const ColumnId id : levels) AddLevel(parts, id, places);
}

std::vector<std::uint32_t> Visits::Arrange(std::span<const fragment::Facts> parts) {
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  std::vector<std::uint32_t> places;  // First each row's entity.
  std::vector<std::uint32_t> next;    // First each entity's rows.
  for (const fragment::Facts& part : parts) {
    SC_CHECK(part.entities.size() == part.rows);
    for (const std::int64_t entity : part.entities) {
      const auto [known, is_new] = numbers.try_emplace(entity, next.size());
      if (is_new) next.push_back(0);
      ++next[places.emplace_back(known->second)];
    }
  }
  is_first_.resize(places.size());
  for (std::uint32_t end = 0, block = 0; std::uint32_t& start : next) {
    is_first_[end] = 1;
    end += std::exchange(start, end);
    if (end - block >= kBlockRows || end == places.size()) block_ends_.push_back(block = end);
  }
  for (std::uint32_t& place : places) place = next[place]++;
  return places;
}

void Visits::AddLevel(std::span<const fragment::Facts> parts, ColumnId id,
                      std::span<const std::uint32_t> places) {
  Level& level = levels_[std::to_underlying(id)];
  absl::flat_hash_map<Value, std::uint32_t> code_of;
  for (const fragment::Facts& part : parts) {
    const Column* labels = Find(part, id).labels;
    if (labels == nullptr) code_of[Value()];
    for (std::size_t member = 0; labels != nullptr && member < labels->size(); ++member) {
      code_of[(*labels)[member]];
    }
  }
  level.labels = code_of | std::views::keys | std::ranges::to<std::vector>();
  std::ranges::sort(level.labels);
  for (const auto [code, label] : std::views::enumerate(level.labels)) code_of[label] = code;
  if (level.labels.size() > 1 << 8) level.codes.emplace<1>();
  if (level.labels.size() > 1 << 16) level.codes.emplace<2>();

  const auto fill = [&]<class Code>(std::vector<Code>& all) {
    all.resize(places.size());  // A part that lacks the level leaves NULL's code, which is 0.
    Code* const codes = all.data();
    for (const std::uint32_t* place = places.data(); const fragment::Facts& part : parts) {
      if (const auto [members, labels] = Find(part, id); labels != nullptr) {
        std::vector<Code> table(labels->size());
        for (std::size_t i = 0; i < table.size(); ++i) table[i] = code_of.at((*labels)[i]);
        const Code* const of_member = table.data();
        for (const auto [to, member] : std::views::zip(std::span(place, part.rows), *members)) {
          codes[to] = of_member[member];
        }
      }
      place += part.rows;
    }
    std::uint8_t changes = 0;
    for (std::size_t row = 1; row < all.size(); ++row) {
      changes |= static_cast<std::uint8_t>(codes[row] != codes[row - 1]) & (is_first_[row] ^ 1);
    }
    level.is_constant = changes == 0;
    memory_bytes_ += (all.size() * sizeof(Code)) + (2 * level.labels.size() * sizeof(Value));
  };
  std::visit(fill, level.codes);
}

}  // namespace shellcube::cube
