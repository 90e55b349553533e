// Some entities' facts, arranged for counting those entities in many cuboids.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "cube/file.h"
#include "fragment/facts.h"

namespace shellcube::cube {

// Each entity's rows are together, and each level is an array of small numbers.
// Thread-safety: any number of threads may read one at once.
class Visits {
 public:
  struct Level {
    std::vector<Value> labels;  // Ascending, with NULL first. Some may be unused.
    // Each row's place in those.
    std::variant<std::vector<std::uint8_t>, std::vector<std::uint16_t>, std::vector<std::uint32_t>>
        codes;
    bool is_constant = true;             // No entity has two labels.
    bool descends = true;                // No row has a greater label than its entity's row before.
    std::vector<std::uint32_t> follows;  // Finer levels, each of whose labels has only one of its.
  };

  // Takes only the parts' entities, and the order of their rows. Each entity's will descend by the
  // levels `sorted_by`, in turn. Requires: they have entities, and all the facts of each.
  Visits(std::span<const fragment::Facts> parts, std::span<const ColumnId> sorted_by, Sign sign);

  // A level that a part lacks is NULL in its rows. The levels of a dimension should come together.
  // Requires: the parts have the same rows as those, and it isn't finished.
  void AddLevels(std::span<const fragment::Facts> parts, std::span<const ColumnId> levels);
  void Finish() { places_ = std::vector<std::uint32_t>(); }

  // Makes the level's codes places in `all`, and frees its own labels.
  // Requires: `all` ascends, and has those.
  void Recode(std::uint32_t id, std::span<const Value> all);

  [[nodiscard]] std::size_t rows() const { return is_first_.size(); }
  [[nodiscard]] Sign sign() const { return sign_; }
  [[nodiscard]] std::uint64_t memory_bytes() const { return memory_bytes_; }
  // For each row, 1 if it is its entity's first.
  [[nodiscard]] std::span<const std::uint8_t> is_first() const { return is_first_; }
  // Cut the rows between entities, into stretches that stay in the processor's cache.
  [[nodiscard]] std::span<const std::uint32_t> block_ends() const { return block_ends_; }
  [[nodiscard]] const absl::flat_hash_map<std::uint32_t, Level>& levels() const { return levels_; }

 private:
  Sign sign_;
  std::vector<std::uint32_t> places_;  // Of each of the parts' rows.
  std::uint64_t memory_bytes_ = 0;
  std::vector<std::uint8_t> is_first_;
  std::vector<std::uint32_t> block_ends_;
  absl::flat_hash_map<std::uint32_t, Level> levels_;  // By column id.
};

}  // namespace shellcube::cube
