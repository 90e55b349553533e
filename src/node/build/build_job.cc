#include "node/build/build_job.h"

#include <algorithm>

#include "base/file_digest.h"
#include "base/pace.h"
#include "cluster/transfer/relay.h"
#include "cluster/transfer/stager.h"
#include "fragment/simd.h"

namespace shellcube::node {

BuildJob::BuildJob(const BuildResources& resources, net::Network& network,
                   const pb::BuildRequest& request, const std::atomic<bool>& cancelled)
    : resources_(resources),
      network_(network),
      request_(request),
      cancelled_(cancelled),
      feeds_(request.feeds().begin(), request.feeds().end()),
      files_(network, request.plan().nodes()),
      store_slots_(static_cast<std::ptrdiff_t>(resources.threads + 1)) {
  fragment::ChooseSimd();
  const auto& nodes = request.plan().nodes();
  // As the round's director does: giving up a slow node would waste the work of all.
  if (request.plan().has_pool() && !cluster::DropsRows(request)) {
    for (const pb::Node& node : nodes) peers().BearWith(node.id());
  }
  const auto self = std::ranges::find(nodes, resources.node, &pb::Node::name);
  if (self == nodes.end()) return;
  files_.WriteLocally(self->id(), [&resources](pb::PutFileRequest put, Bytes bytes) {
    std::packaged_task<Status()> write([&store = resources.store, put, bytes] {
      return store.Put(put.change(), put.shard(), DigestOf(put.file()), bytes);
    });
    std::future<Status> written = write.get_future();
    resources.writes.Post(std::move(write));
    return written;
  });
}

Status BuildJob::Continue() const {
  if (cancelled_) return Fail(code::kCancelled, "the build was cancelled");
  const std::scoped_lock lock(mutex_);
  return stored_;
}

Result<std::vector<Chunk>> BuildJob::Staged(const pb::BuildTask& task) const {
  return resources_.staging.Get(request_.plan().change(), task.targets(0).key(), feeds_,
                                task.staged_rows());
}

CellPool::Key BuildJob::PoolKeyOf(const pb::BuildTask& task) const {
  return {.change = request_.plan().change(),
          .pool = request_.input_pool(),
          .fragment = store::ShardName::Of(task.targets(0).key())};
}

Result<CellPool::Lists> BuildJob::Pooled(const pb::BuildTask& task) const {
  return resources_.staging.pool().Get(PoolKeyOf(task), feeds_, task.staged_rows());
}

void BuildJob::ForgetPooled(const pb::BuildTask& task) const {
  resources_.staging.pool().Forget(PoolKeyOf(task));
}

Result<Bytes> BuildJob::Fetch(const pb::File& file) {
  const Digest digest = DigestOf(file);
  if (const auto local = resources_.store.OpenVerified(digest)) {
    Bytes copy = Bytes::Own(std::string(local->mapping->view()));
    if (DigestOf(copy.view) == digest) return copy;
    resources_.store.ReportCorrupt(digest);
  }
  RestAfterMoving(file.bytes());
  return files_.Get(file);
}

Result<Bytes> BuildJob::FetchRelayed(const pb::File& file) {
  cluster::Nodes tree;
  std::size_t place = 0;
  for (const pb::Node& node : request_.plan().nodes()) {
    if (node.name() == resources_.node) place = tree.size();
    if (!node.is_slow()) *tree.Add() = node;
  }
  if (tree.empty()) return Fetch(file);
  const cluster::Nodes relays = cluster::RelaysFor(tree, place);
  const auto relayed = cluster::AskRelays(network_, relays, file, request_.plan().nodes());
  return relayed ? *relayed : Fetch(file);
}

std::future<Result<pb::File>> BuildJob::Store(const pb::BuildTarget& target, std::string bytes,
                                              std::uint64_t rows, std::int32_t period) {
  RestAfterMoving((cluster::kCopies - 1) * bytes.size());
  store_slots_.acquire();
  const auto store = [this, &target, rows, period](std::string contents) {
    Result<pb::File> file = files_.Put(request_.plan().change(), cluster::ShardFor(target),
                                       Bytes::Own(std::move(contents)), rows);
    if (file) file->set_period(period);
    const std::scoped_lock lock(mutex_);
    if (!file) stored_ = std::unexpected(file.error());
    store_slots_.release();
    return file;
  };
  return std::async(std::launch::async, store, std::move(bytes));
}

}  // namespace shellcube::node
