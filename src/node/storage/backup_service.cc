#include "node/storage/backup_service.h"

#include "base/file_digest.h"
#include "base/test_point.h"
#include "cluster/objects/passes.h"

namespace shellcube::node {
namespace {

// Few, since each holds a whole file in memory.
constexpr std::size_t kThreads = 4;

Result<pb::BackedUpFile> BackUp(store::Store& store, const pb::BackUpFileRequest& request) {
  SC_TRY(FailPoint("backup.on_node"));
  pb::BackedUpFile reply;
  if (request.may_exist()) {
    const Result<Bytes> there = cluster::Download(request.pass(), request.file());
    if (there) return reply;
    if (!there.error().Is(code::kCorrupt)) return std::unexpected(there.error());
  }
  SC_TRY(cluster::Upload(request.pass(), SC_TRY(store.Read(DigestOf(request.file()))).view));
  reply.set_is_written(true);
  return reply;
}

Result<pb::RestoredFile> Restore(store::Store& store, const pb::RestoreFileRequest& request) {
  SC_TRY(FailPoint("restore.on_node"));
  const Bytes bytes = SC_TRY(cluster::Download(request.pass(), request.file()));
  SC_TRY(store.Put(request.change(), request.shard(), DigestOf(request.file()), bytes));
  pb::RestoredFile reply;
  reply.set_seal(SealOf(bytes.view));
  return reply;
}

}  // namespace

BackupService::BackupService(net::Network& network, store::Store& store)
    : transfers_("backup", kThreads, Priority::kBackground) {
  transfers_.Serve<pb::BackUpFileRequest>(
      network, {net::Role::kAdmin},
      [&store](const auto& request, auto&) { return BackUp(store, request); });
  transfers_.Serve<pb::RestoreFileRequest>(
      network, {net::Role::kAdmin},
      [&store](const auto& request, auto&) { return Restore(store, request); });
}

}  // namespace shellcube::node
