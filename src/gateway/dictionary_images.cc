#include "gateway/dictionary_images.h"

#include <algorithm>
#include <format>
#include <fstream>

#include "base/file.h"
#include "base/file_digest.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "cluster/runtime/metrics.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"
#include "schema/dictionary.h"

namespace shellcube::gateway {
namespace {

constexpr std::size_t kFetchThreads = 8;
constexpr std::chrono::minutes kKeepForeseen{15};

std::vector<Digest> SourcesOf(const pb::Shard& shard) {
  std::vector<Digest> sources;
  for (const pb::File& file : shard.files()) sources.push_back(DigestOf(file));
  return sources;
}

// Not synced, since no image outlives the process. PostgreSQL may run as another user.
Status WriteReadable(const std::filesystem::path& path, std::string_view bytes) {
  using std::filesystem::perms;
  std::ofstream file(path, std::ios::binary);
  file << bytes;
  file.close();
  if (!file) return FailFromErrno("write", path);
  std::error_code ignored;  // The backend's error would name the file.
  permissions(path, perms::owner_read | perms::group_read | perms::others_read, ignored);
  return {};
}

// It only saves work, so an image that can't be read is as good as none.
schema::Dictionary Reopen(const DictionaryImagePtr& image) {
  if (!image) return {};
  return ReadFile(image->path)
      .transform(Bytes::Own)
      .and_then(schema::Dictionary::Open)
      .value_or(schema::Dictionary());
}

}  // namespace

DictionaryImage::~DictionaryImage() {
  std::error_code ignored;
  remove(path, ignored);
}

DictionaryImages::DictionaryImages(net::Network& network, const std::filesystem::path& folder)
    : network_(network), folder_(absolute(folder)) {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

Result<DictionaryImagePtr> DictionaryImages::Make(const pb::State& state, const pb::Table& table,
                                                  const DictionaryImagePtr& earlier) {
  const pb::Shard* found = cluster::FindShard(table, pb::SHARD_KIND_DICTIONARY, 0);
  const pb::Shard& shard = found != nullptr ? *found : pb::Shard::default_instance();
  const std::vector<Digest> sources = SourcesOf(shard);
  if (earlier && earlier->sources == sources) return earlier;
  if (foreseen_.image.valid() && foreseen_.sources == sources) {
    static auto& foreseen = metrics::Counter(
        "dictionaries_foreseen_total", "New dictionaries that were fetched before their commit");
    if (auto image = foreseen_.image.get()) {
      foreseen.Increment();
      return image;
    }
  }
  return Build(state, shard, earlier);
}

void DictionaryImages::Foresee(const pb::State& state, const pb::Shard& shard,
                               DictionaryImagePtr earlier) {
  if (IsForeseeing()) return;
  foreseen_ = {.sources = SourcesOf(shard),
               .expires = std::chrono::steady_clock::now() + kKeepForeseen,
               .image = std::async(std::launch::async, &DictionaryImages::Build, this, state, shard,
                                   std::move(earlier))};
}

void DictionaryImages::ForgetUnwanted() {
  if (std::chrono::steady_clock::now() > foreseen_.expires && !IsForeseeing()) foreseen_ = {};
}

bool DictionaryImages::IsForeseeing() const {
  return foreseen_.image.valid() &&
         foreseen_.image.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

Result<DictionaryImagePtr> DictionaryImages::Build(const pb::State& state, const pb::Shard& shard,
                                                   const DictionaryImagePtr& earlier) const {
  auto image = std::make_shared<DictionaryImage>();
  image->sources = SourcesOf(shard);
  absl::flat_hash_map<Digest, Bytes> held;
  for (std::size_t i = 0; earlier && i < earlier->sources.size(); ++i) {
    held.emplace(earlier->sources[i], earlier->deltas[i]);
  }
  cluster::Files files(network_, state.nodes());
  image->deltas.resize(image->sources.size());
  SC_TRY(ParallelFor(image->sources.size(), kFetchThreads, [&](std::size_t i) -> Status {
    const auto same = held.find(image->sources[i]);
    auto delta = same != held.end() ? same->second : files.Get(shard.files(static_cast<int>(i)));
    if (!delta) {
      return Fail(code::kUnavailable,
                  std::format("{} is unreachable: {}", cluster::Describe(state, shard.key()),
                              delta.error().cause),
                  "Run 'shellcube status' to see which nodes are down, and start them.");
    }
    image->deltas[i] = *std::move(delta);
    return {};
  }));

  SC_TRY(MakeFolder(folder_, 0755));
  image->path = folder_ / std::format("table-{}-{:016x}", shard.key().table(), RandomId());
  SC_TRY(WriteReadable(image->path, SC_TRY(schema::BuildImage(image->deltas, Reopen(earlier)))));
  return image;
}

}  // namespace shellcube::gateway
