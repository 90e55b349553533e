// Removes facts for good. Each call commits one epoch, with runs and cubes rebuilt, or none if its
// work was already done, so it may be repeated after a failure.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "load/session.h"

namespace shellcube::load {

struct Erased {
  Epoch epoch{};
  std::uint64_t rows = 0;
  std::uint64_t entities = 0;  // Newly withdrawn.
  bool is_repeat = false;
};

// Also bars the entities from later batches, whether or not they have facts yet.
// Requires: the table has an entity.
Result<Erased> Withdraw(const Session& session, TableId table, std::span<const std::string> ids);

// The same, for entities as the list of the withdrawn has them: see WithdrawalKey.
Result<Erased> WithdrawKeys(const Session& session, TableId table,
                            std::span<const std::int64_t> keys);

// The batch's name stays taken.
Result<Erased> Retract(const Session& session, TableId table, const std::string& batch);

}  // namespace shellcube::load
