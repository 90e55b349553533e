#include "node/build_job.h"

#include "base/file_digest.h"
#include "cluster/stager.h"

namespace shellcube::node {

BuildJob::BuildJob(const BuildResources& resources, const pb::BuildRequest& request,
                   const std::atomic<bool>& cancelled)
    : resources_(resources),
      request_(request),
      cancelled_(cancelled),
      feeds_(request.feeds().begin(), request.feeds().end()),
      files_(resources.network, request.plan().nodes()) {}

Status BuildJob::Continue() const {
  if (cancelled_) return Fail(code::kCancelled, "the build was cancelled");
  return {};
}

Result<std::vector<Chunk>> BuildJob::Staged(const pb::BuildTask& task) const {
  return resources_.staging.Get(request_.plan().change(), task.targets(0).key(), feeds_,
                                task.staged_rows());
}

Result<Bytes> BuildJob::Fetch(const pb::File& file) {
  const Digest digest = DigestOf(file);
  if (const auto local = resources_.store.Open(digest)) {
    Bytes copy = Bytes::Own(std::string(local->mapping->view()));
    if (DigestOf(copy.view) == digest) return copy;
    resources_.store.ReportCorrupt(digest);
  }
  return files_.Get(file);
}

Result<pb::File> BuildJob::Store(const pb::BuildTarget& target, std::string bytes,
                                 std::uint64_t rows) {
  SC_TRY(Continue());
  return files_.Put(request_.plan().change(), cluster::ShardFor(target),
                    Bytes::Own(std::move(bytes)), rows);
}

}  // namespace shellcube::node
