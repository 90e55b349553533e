#include "gateway/postgres/purge.h"

#include <absl/strings/numbers.h>

#include <asio/post.hpp>
#include <format>

#include "cluster/runtime/config.h"
#include "gateway/postgres/postgres_session.h"
#include "proto/node.pb.h"
#include "proto/sessions.pb.h"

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

// Files that lie ahead may have been recycled with what they held, so they are used up too. The
// checkpoint also writes the wiped pages.
Status ReplaceLog(PostgresSession& session) {
  const std::string last = SC_TRY(session.Run(kLogFiles))[0][1];
  for (std::string ended; ended < last;) ended = SC_TRY(session.Run(kEndLogFile))[0][0];
  SC_TRY(session.Run("CHECKPOINT"));
  if (SC_TRY(session.Run(kLogFiles))[0][0] > last) return {};
  return Fail(code::kUnavailable, "PostgreSQL keeps earlier files in pg_wal");
}

}  // namespace

std::shared_ptr<Purge> Purge::Serve(net::Network& network, std::uint16_t port,
                                    const ViewKeeper& views,
                                    std::shared_ptr<ErasureProgress> progress) {
  auto purge = std::make_shared<Purge>(port, views, std::move(progress));
  network.Handle<pb::PurgeGatewayRequest>(
      {net::Role::kController},
      [weak = std::weak_ptr(purge)](const auto& request, const auto& call) {
        const std::shared_ptr<Purge> alive = weak.lock();
        if (!alive) return call->Fail(Fail(code::kUnavailable, "the gateway is stopping").error());
        asio::post(alive->thread_, [self = alive.get(), request, call] {
          const Status done = self->Complete(request.erasure_version());
          done ? call->Respond(pb::Done()) : call->Fail(done.error());
        });
      });
  return purge;
}

Status Purge::Complete(std::uint64_t erasure) {
  if (views_.OldestVersion() < erasure || progress_->shown < erasure)
    return Fail(code::kUnavailable, "the gateway still has an earlier version");
  if (completed_ == erasure) return {};
  if (std::exchange(begun_, erasure) != erasure) progress_->awaited_deletion = 0;
  PostgresSession session = SC_TRY(PostgresSession::Connect(port_, cluster::kDatabase));
  const PostgresSession::Rows wiped = SC_TRY(session.Run(
      std::format("SELECT shellcube.wipe_deleted('{}')", progress_->awaited_deletion.load())));
  std::uint32_t awaited = 0;
  SC_CHECK(absl::SimpleAtoi(wiped[0][0], &awaited));
  progress_->awaited_deletion = awaited;
  if (awaited != 0) return Fail(code::kUnavailable, "a transaction can still read deleted rows");
  const Status rebuilt = indexes_.Rebuild(session, erasure);
  progress_->awaits_indexes = !rebuilt;
  SC_TRY(rebuilt);
  SC_TRY(ReplaceLog(session));
  completed_ = erasure;
  return {};
}

}  // namespace shellcube::gateway
