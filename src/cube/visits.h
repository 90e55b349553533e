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
    bool is_constant = true;  // No entity has two labels.
  };

  // A level that a part lacks is NULL in its rows.
  // Requires: the parts have entities, and all the facts of each.
  Visits(std::span<const fragment::Facts> parts, std::span<const ColumnId> levels, Sign sign);

  [[nodiscard]] std::size_t rows() const { return is_first_.size(); }
  [[nodiscard]] Sign sign() const { return sign_; }
  [[nodiscard]] std::uint64_t memory_bytes() const { return memory_bytes_; }
  // For each row, 1 if it is its entity's first.
  [[nodiscard]] std::span<const std::uint8_t> is_first() const { return is_first_; }
  // Cut the rows between entities, into stretches that stay in the processor's cache.
  [[nodiscard]] std::span<const std::uint32_t> block_ends() const { return block_ends_; }
  [[nodiscard]] const absl::flat_hash_map<std::uint32_t, Level>& levels() const { return levels_; }

 private:
  // Returns the new place of each of the parts' rows.
  std::vector<std::uint32_t> Arrange(std::span<const fragment::Facts> parts);
  void AddLevel(std::span<const fragment::Facts> parts, ColumnId id,
                std::span<const std::uint32_t> places);

  Sign sign_;
  std::uint64_t memory_bytes_ = 0;
  std::vector<std::uint8_t> is_first_;
  std::vector<std::uint32_t> block_ends_;
  absl::flat_hash_map<std::uint32_t, Level> levels_;  // By column id.
};

}  // namespace shellcube::cube
