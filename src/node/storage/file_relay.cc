#include "node/storage/file_relay.h"

#include <functional>
#include <utility>

#include "cluster/transfer/files.h"
#include "cluster/transfer/relay.h"

namespace shellcube::node {
namespace {

constexpr std::size_t kFetchThreads = 16;  // They only wait.
// Readers who come later than this are no crowd.
constexpr std::chrono::seconds kKept{10};

}  // namespace

FileRelay::FileRelay(net::Network& network, std::uint64_t memory_bytes)
    : network_(network),
      free_bytes_(memory_bytes),
      fetches_("relay", kFetchThreads, Priority::kNormal) {
  network_.Handle<pb::RelayFileRequest>({net::Role::kAdmin, net::Role::kNode},
                                        std::bind_front(&FileRelay::Serve, this));
}

void FileRelay::Serve(pb::RelayFileRequest request, std::shared_ptr<net::Call> call) {
  const Digest digest = DigestOf(request.file());
  const std::scoped_lock lock(mutex_);
  if (!files_.contains(digest)) {
    if (request.file().bytes() > free_bytes_) {
      return call->Fail(Fail(code::kOverloaded, "it has no room to relay the file").error());
    }
    free_bytes_ -= request.file().bytes();
    fetches_.Post([this, request = std::move(request)] { Answer(request.file(), Fetch(request)); });
  }
  Entry& entry = files_[digest];
  if (entry.bytes) return call->Respond(pb::Done(), *entry.bytes);
  entry.waiting.push_back(std::move(call));
}

Result<Bytes> FileRelay::Fetch(const pb::RelayFileRequest& request) {
  if (auto bytes =
          cluster::AskRelays(network_, request.relays(), request.file(), request.holders())) {
    return *std::move(bytes);
  }
  return cluster::Files(network_, request.holders()).Get(request.file());
}

void FileRelay::Answer(const pb::File& file, const Result<Bytes>& bytes) {
  if (bytes) {
    for (const auto& call : Keep(file, *bytes)) call->Respond(pb::Done(), *bytes);
    network_.After(kKept, [this, file] { Forget(file); });
  } else {
    const Error error = Fail(code::kNotFound, bytes.error().cause).error();
    for (const auto& call : Forget(file)) call->Fail(error);
  }
}

FileRelay::Calls FileRelay::Keep(const pb::File& file, const Bytes& bytes) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(files_[DigestOf(file)], {.bytes = bytes}).waiting;
}

FileRelay::Calls FileRelay::Forget(const pb::File& file) {
  const std::scoped_lock lock(mutex_);
  free_bytes_ += file.bytes();
  return std::move(files_.extract(DigestOf(file)).mapped().waiting);
}

}  // namespace shellcube::node
