#include "backup/store_files.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "backup/carriers.h"
#include "base/file_digest.h"
#include "base/parallel.h"
#include "cluster/snapshot.h"

namespace shellcube::backup {
namespace {

class Storer {
 public:
  Storer(const BackupFolder& folder, cluster::Files& files, std::uint64_t change)
      : folder_(folder), files_(files), change_(change), carriers_(files.peers()) {}

  Carriers& carriers() { return carriers_; }

  // It uses only the shard's key and homes.
  Status Store(const pb::Shard& shard, pb::File& file) {
    if (!FetchOnNode(shard, file)) SC_TRY(carriers_.Here([&] { return SendOneCopy(shard, file); }));
    for (const std::uint32_t home : shard.homes()) {
      if (file.holders_size() < cluster::kCopies && !std::ranges::contains(file.holders(), home) &&
          !files_.peers().Suspect(home) && files_.Copy(change_, shard.key(), file, NodeId{home})) {
        file.add_holders(home);
      }
    }
    std::ranges::sort(*file.mutable_holders());
    if (file.holders_size() >= cluster::kCopies || AddSubstitutes(shard, file)) return {};
    return carriers_.Here(
        [&]() -> Status { return SendAll(shard, SC_TRY(folder_.Read(file)), file); });
  }

 private:
  template <class Request>
  Request RequestFor(const pb::Shard& shard, const pb::File& file) const {
    Request request;
    request.set_change(change_);
    *request.mutable_shard() = shard.key();
    *request.mutable_file() = file;
    return request;
  }

  bool FetchOnNode(const pb::Shard& shard, pb::File& file) {
    std::optional<pb::ObjectPass> pass = folder_.PassFor(file, /*writes=*/false);
    if (!pass) return false;
    auto request = RequestFor<pb::RestoreFileRequest>(shard, file);
    *request.mutable_pass() = *std::move(pass);
    const auto fetched = carriers_.Ask<pb::RestoredFile>(shard.homes(), request, file);
    if (!fetched) return false;
    file.add_holders(fetched->node);
    file.set_seal(fetched->answer.seal());
    return true;
  }

  Status SendOneCopy(const pb::Shard& shard, pb::File& file) {
    const Bytes bytes = SC_TRY(folder_.Read(file));
    file.set_seal(SealOf(bytes.view));
    const auto sent = receivers_.Ask<pb::Done>(
        shard.homes(), RequestFor<pb::PutFileRequest>(shard, file), file, bytes);
    if (!sent) return SendAll(shard, bytes, file);
    file.add_holders(sent->node);
    return {};
  }

  bool AddSubstitutes(const pb::Shard& shard, pb::File& file) {
    pb::Shard one;
    *one.mutable_key() = shard.key();
    *one.mutable_homes() = shard.homes();
    *one.add_files() = file;
    if (!files_.Confirm(change_, {&one, 1})) return false;
    file = one.files(0);
    return true;
  }

  Status SendAll(const pb::Shard& shard, const Bytes& bytes, pb::File& file) {
    *file.mutable_holders() = SC_TRY(files_.Put(change_, shard, bytes)).holders();
    return {};
  }

  const BackupFolder& folder_;
  cluster::Files& files_;
  const std::uint64_t change_;
  Carriers carriers_;
  Carriers receivers_{files_.peers()};  // A node that can't reach the store still takes files.
};

}  // namespace

Status StoreFiles(const BackupFolder& folder, cluster::Files& files, std::uint64_t change,
                  pb::State& state, Stored& stored) {
  std::vector<std::pair<const pb::Shard*, pb::File*>> all;
  for (pb::Shard& shard : cluster::MutableShardsOf(state)) {
    for (pb::File& file : *shard.mutable_files()) {
      if (!file.holders().empty()) continue;
      all.emplace_back(&shard, &file);
      ++stored.files;
      stored.bytes += file.bytes();
    }
  }
  // Neighbouring shards have the same homes.
  std::ranges::sort(all, {}, [](const auto& one) { return DigestOf(*one.second); });
  Storer storer(folder, files, change);
  SC_TRY(ParallelFor(all.size(), storer.carriers().Lanes(), [&](std::size_t index) {
    return storer.Store(*all[index].first, *all[index].second);
  }));
  storer.carriers().WarnOfDetours();
  return {};
}

}  // namespace shellcube::backup
