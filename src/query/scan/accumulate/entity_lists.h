// Lists the groups of each entity's rows in one slice. Visited an entity at a time, a group then
// need only remember the last entity that it counted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/work_vector.h"

namespace shellcube::query::scan {

class EntityLists {
 public:
  [[nodiscard]] bool is_open() const { return !starts_.empty(); }

  // `starts` is Slice::entity_starts(), and must outlive the next Count.
  void Open(std::span<const std::uint32_t> starts);
  // Requires: no row of the slice is added twice.
  void Add(const std::uint32_t* groups, const std::uint32_t* entities, std::size_t rows);
  // Adds each group's entities to its count, and closes the lists.
  void Count(std::span<std::int64_t> counts);

  [[nodiscard]] std::size_t memory_bytes() const { return (4 * room_) + (8 * ends_.size()); }

 private:
  struct End {
    std::uint32_t next;
    std::uint32_t last_group;  // A repeat of it isn't listed.
  };

  std::span<const std::uint32_t> starts_;
  WorkVector<End> ends_;
  std::unique_ptr<std::uint32_t[]> groups_;  // NOLINT(*-avoid-c-arrays)
  std::size_t room_ = 0;
};

}  // namespace shellcube::query::scan
