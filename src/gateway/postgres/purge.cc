#include "gateway/postgres/purge.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <asio/post.hpp>
#include <format>

#include "base/file.h"
#include "gateway/postgres/postgres_session.h"
#include "gateway/postgres/set_aside.h"

namespace shellcube::gateway {
namespace {

// Without the timeline, the names of the log's files sort as they are used.
constexpr const char* kLogFiles = R"(
  SELECT min(right(name, 16)), max(right(name, 16)) FROM pg_ls_waldir()
  WHERE name ~ '^[0-9A-F]{24}$')";
// A switch does nothing unless something has been written since the last.
constexpr const char* kEndLogFile = R"(
  SELECT pg_logical_emit_message(false, 'shellcube', '');
  SELECT right(pg_walfile_name(pg_switch_wal() - 1), 16))";

// Gives the last that it ended. Files that lie ahead may have been recycled with what they held, so
// they are used up too.
Result<std::string> EndLogFiles(PostgresSession& session) {
  std::string last = SC_TRY(session.Run(kLogFiles))[0][1];
  for (std::string ended; ended < last;) ended = SC_TRY(session.Run(kEndLogFile))[0][0];
  return last;
}

// A folder may outlive its cluster, so the record counts only in the history that it was made in.
std::uint64_t RecordedVersion(const std::filesystem::path& record, const pb::State& state) {
  const std::string text = ReadFile(record).value_or("");
  const std::uint64_t lineage = FigureIn(text, "lineage").value_or(0);
  const bool is_ours = lineage != 0 && (lineage == state.lineage() ||
                                        std::ranges::contains(state.earlier_lineages(), lineage));
  return is_ours ? FigureIn(text, "version").value_or(0) : 0;
}

}  // namespace

std::shared_ptr<Purge> Purge::Serve(net::Network& network, const cluster::Member& self,
                                    const ViewKeeper& views,
                                    std::shared_ptr<ErasureProgress> progress) {
  auto purge = std::make_shared<Purge>(self, views, std::move(progress));
  network.Handle<pb::PurgeGatewayRequest>(
      {net::Role::kController},
      [weak = std::weak_ptr(purge)](const auto& request, const auto& call) {
        const std::shared_ptr<Purge> alive = weak.lock();
        if (!alive) return call->Fail(Fail(code::kUnavailable, "the gateway is stopping").error());
        alive->Answer(request.erasure_version(), call);
      });
  return purge;
}

Purge::Purge(const cluster::Member& self, const ViewKeeper& views,
             std::shared_ptr<ErasureProgress> progress)
    : port_(self.sql_port),
      record_(self.folder / "postgres" / "shellcube_purged"),
      views_(views),
      progress_(std::move(progress)) {}

void Purge::Answer(std::uint64_t erasure, const std::shared_ptr<net::Call>& call) {
  const std::scoped_lock lock(mutex_);
  if (report_.purged_version() >= erasure || std::exchange(is_working_, true)) {
    return call->Respond(report_);
  }
  asio::post(thread_, [this, erasure, call] {
    const Status done = Complete(erasure);
    const std::scoped_lock ending(mutex_);
    is_working_ = false;
    report_.set_obstacle(done ? "" : done.error().cause);
    if (done) report_.set_purged_version(erasure);
    call->Respond(report_);
  });
}

Status Purge::Complete(std::uint64_t erasure) {
  std::uint64_t lineage = 0;
  if (const ViewPtr view = views_.Current()) {
    if (RecordedVersion(record_, view->state()) >= erasure) return {};
    lineage = view->state().lineage();
  }
  if (views_.OldestVersion() < erasure || progress_->shown < erasure)
    return Fail(code::kUnavailable, "it still has an earlier version");
  if (std::exchange(begun_, erasure) != erasure) {
    progress_->awaited_deletion = 0;
    last_log_file_.clear();
    orphans_ = {};
  }
  PostgresSession session =
      SC_TRY(PostgresSession::Connect(port_, cluster::kDatabase, PostgresSession::kLongWork));
  if (last_log_file_.empty()) {
    SC_TRY(Wipe(session, erasure));
    const Status emptied = orphans_.Empty(session, record_.parent_path());
    progress_->awaited_writer = orphans_.awaited();
    SC_TRY(emptied);
    last_log_file_ = SC_TRY(EndLogFiles(session));
  }
  SC_TRY(session.Run("CHECKPOINT"));  // It also writes the wiped pages.
  if (SC_TRY(session.Run(kLogFiles))[0][0] <= last_log_file_) {
    return Fail(code::kUnavailable,
                "PostgreSQL keeps earlier files in pg_wal, for its archive or a replication slot");
  }
  // It may have the only copy of analysts' own tables, so it is for the operator to delete.
  if (const auto remains = record_.parent_path() += ".old"; SC_TRY(IsPresent(remains))) {
    return Fail(
        code::kUnavailable,
        std::format("its earlier database must first be deleted from {}", remains.string()));
  }
  // Without the record, the next start only repeats the work.
  std::ignore =
      ReplaceFile(record_, std::format("version {}\nlineage {}\n", erasure, lineage), 0644);
  return {};
}

Status Purge::Wipe(PostgresSession& session, std::uint64_t erasure) {
  SC_TRY(DropThoseSetAside(session));
  SC_TRY(EmptyThoseSetAside(session));
  const PostgresSession::Rows wiped = SC_TRY(session.Run(
      std::format("SELECT shellcube.wipe_deleted('{}')", progress_->awaited_deletion.load())));
  std::uint32_t awaited = 0;
  SC_CHECK(absl::SimpleAtoi(wiped[0][0], &awaited));
  progress_->awaited_deletion = awaited;
  if (awaited != 0) return Fail(code::kUnavailable, "a transaction can still read deleted rows");
  Status rebuilt = indexes_.Rebuild(session, erasure);
  progress_->awaits_indexes = !rebuilt;
  return rebuilt;
}

}  // namespace shellcube::gateway
