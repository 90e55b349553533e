// Finds a withdrawal's people in tables that have another entity, or none. Nothing says whether
// those rows are theirs, so they are neither removed nor passed over: the operator decides.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "load/session.h"

namespace shellcube::load {

// No check changes anything.
class OtherEntities {
 public:
  // Requires: the arguments outlive it. `excepted` are tables that aren't to be looked at.
  OtherEntities(const Session& session, const pb::ColumnSchema& entity,
                std::span<const std::string> ids, std::span<const TableId> excepted)
      : session_(session), entity_(entity), ids_(ids), excepted_(excepted) {}

  // Fails if such a table has facts with these ids, in a column that is named as the entity.
  [[nodiscard]] Status CheckSameIds() const;

  // Fails if their rows give them a second id, under which a table that lacks the first has facts.
  // It must come before the withdrawal, which removes that link.
  [[nodiscard]] Status CheckOtherIds() const;

  // Fails if an analyst's table has those who have left, in a column that only may hold ids.
  [[nodiscard]] Status CheckDoubtedColumns(std::span<const std::int64_t> keys) const;

  // All such columns, whatever they have.
  [[nodiscard]] Result<std::vector<std::string>> DoubtedColumns() const;

 private:
  [[nodiscard]] bool IsOther(const pb::Table& table) const;

  const Session& session_;
  const pb::ColumnSchema& entity_;
  std::span<const std::string> ids_;
  std::span<const TableId> excepted_;
};

}  // namespace shellcube::load
