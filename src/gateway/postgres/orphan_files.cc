#include "gateway/postgres/orphan_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <string>

#include "base/file.h"

namespace shellcube::gateway {
namespace {

// The column is read as well as the function, whose cache may lag behind a commit.
constexpr const char* kUnlisted = R"(
  SELECT path FROM pg_database d, pg_ls_dir('base/' || d.oid) name,
    format('base/%s/%s', d.oid, name) path
  WHERE datname = current_database()
    AND CASE WHEN substring(name, '^\d+')::oid NOT IN (
               SELECT relfilenode FROM pg_class
               UNION ALL SELECT coalesce(pg_relation_filenode(oid), 0) FROM pg_class)
             THEN (pg_stat_file(path, true)).size > 0 END)";

}  // namespace

Status OrphanFiles::Empty(PostgresSession& session, const std::filesystem::path& data) {
  if (listed_at_ == 0) {
    suspects_ = SC_TRY(session.Run(kUnlisted));
    if (suspects_.empty()) return {};
    // Whoever has written to one of them has an earlier id than this.
    SC_CHECK(
        absl::SimpleAtoi(SC_TRY(session.Run("SELECT pg_current_xact_id()"))[0][0], &listed_at_));
  }
  // It takes an id each time, since a crash may have set their counter back.
  const std::string ended = std::format(
      "SELECT pg_snapshot_xmin(pg_current_snapshot()) > '{}', pg_current_xact_id()", listed_at_);
  if (SC_TRY(session.Run(ended))[0][0] != "t") {
    return Fail(code::kUnavailable, "a transaction that has written is still open");
  }
  for (const auto& orphan : SC_TRY(session.Run(kUnlisted))) {
    if (!std::ranges::contains(suspects_, orphan)) continue;
    // It stays, so PostgreSQL gives its number to no other table.
    const Descriptor file =
        SC_TRY(Descriptor::Open(data / orphan[0], O_WRONLY | O_TRUNC | O_NOFOLLOW));
    if (fsync(file.get()) != 0) return FailFromErrno("sync", data / orphan[0]);
  }
  listed_at_ = 0;
  return {};
}

}  // namespace shellcube::gateway
