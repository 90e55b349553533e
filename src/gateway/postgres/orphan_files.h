// PostgreSQL never deletes the files of a table whose transaction a crash has ended.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/error.h"
#include "gateway/postgres/postgres_session.h"

namespace shellcube::gateway {

// Thread-safety: one thread at a time.
class OrphanFiles {
 public:
  // Empties those that the session's database had, in PostgreSQL's folder `data`, at the first
  // call. code::kUnavailable while an open transaction may own one. Requires: the session is in
  // none.
  Status Empty(PostgresSession& session, const std::filesystem::path& data);

  // It waits for the transactions that began to write before this one. 0 if it doesn't wait.
  [[nodiscard]] std::uint32_t awaited() const { return static_cast<std::uint32_t>(listed_at_); }

 private:
  PostgresSession::Rows suspects_;
  std::uint64_t listed_at_ = 0;
};

}  // namespace shellcube::gateway
