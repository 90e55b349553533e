#include "gateway/dictionary_images.h"

#include <algorithm>
#include <format>

#include "base/file.h"
#include "base/file_digest.h"
#include "base/memory_shares.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/work.h"
#include "cluster/runtime/metrics.h"
#include "cluster/snapshot.h"
#include "cluster/transfer/files.h"
#include "gateway/mapped_file.h"
#include "schema/dictionary.h"
#include "store/guarded_mapping.h"

namespace shellcube::gateway {
namespace {

// Overlaps the waits for a dictionary's files. Each thread holds one in memory.
constexpr std::size_t kFetchThreads = 8;
// From a load's announcement to its commit. After a longer build, statements wait for the image.
constexpr std::chrono::minutes kKeepForeseen{15};

std::vector<Digest> SourcesOf(const pb::Shard& shard) {
  std::vector<Digest> sources;
  for (const pb::File& file : shard.files()) sources.push_back(DigestOf(file));
  return sources;
}

const pb::Shard& DictionaryOf(const pb::Table& table) {
  const pb::Shard* found = cluster::FindShard(table, pb::SHARD_KIND_DICTIONARY, 0);
  return found != nullptr ? *found : pb::Shard::default_instance();
}

// Moves the bytes to a file with no name.
Result<Bytes> Spill(const std::filesystem::path& folder, const Bytes& bytes) {
  const std::filesystem::path path = folder / std::format("delta-{:016x}", RandomId());
  const Result<MappedFile> file = MakeMappedFile(path, bytes.view.size());
  if (file) std::ranges::copy(bytes.view, file->writable.begin());
  Result<Bytes> mapped =
      file.and_then([&](const auto&) { return store::MapForCheckedReads(path); });
  std::error_code ignored;
  remove(path, ignored);
  return mapped;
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
  if (foreseen_.image.valid() && foreseen_.sources == SourcesOf(DictionaryOf(table))) {
    static auto& foreseen = metrics::Counter(
        "dictionaries_foreseen_total", "New dictionaries that were fetched before their commit");
    if (auto image = foreseen_.image.get(); image && (*image)->guard.IsSound()) {
      foreseen.Increment();
      return image;
    }
  }
  return MakeAside(state, table, earlier);
}

Result<DictionaryImagePtr> DictionaryImages::MakeAside(const pb::State& state,
                                                       const pb::Table& table,
                                                       const DictionaryImagePtr& earlier) const {
  const pb::Shard& shard = DictionaryOf(table);
  if (earlier && earlier->sources == SourcesOf(shard) && !earlier->guard.is_damaged())
    return earlier;
  return Build(state, shard, earlier);
}

void DictionaryImages::Foresee(const pb::State& state, const pb::Shard& shard,
                               DictionaryImagePtr earlier) {
  std::vector<Digest> sources = SourcesOf(shard);
  const auto [lost, added] = std::ranges::mismatch(earlier->sources, sources);
  if (IsForeseeing() || lost != earlier->sources.end() || added == sources.end()) return;
  foreseen_ = {.sources = std::move(sources),
               .version = state.version(),
               .expires = std::chrono::steady_clock::now() + kKeepForeseen,
               .image = std::async(std::launch::async, &DictionaryImages::Build, this, state, shard,
                                   std::move(earlier))};
}

void DictionaryImages::ForgetUnwanted() {
  if (std::chrono::steady_clock::now() > foreseen_.expires && !IsForeseeing()) foreseen_ = {};
}

void DictionaryImages::ForgetBefore(std::uint64_t version) {
  if (foreseen_.version < version) foreseen_ = {};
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
  const bool builds_on = earlier && earlier->guard.IsWhollySound();
  for (std::size_t i = 0; builds_on && i < earlier->sources.size(); ++i) {
    if (DigestOf(earlier->deltas[i].view) != earlier->sources[i]) continue;
    held.emplace(earlier->sources[i], earlier->deltas[i]);
  }
  cluster::Files files(network_, state.nodes());
  image->deltas.resize(image->sources.size());
  std::uint64_t largest = 1;
  for (const pb::File& file : shard.files()) largest = std::max(largest, file.bytes());
  const std::size_t threads =
      std::clamp<std::uint64_t>(MemoryShares::MostBytes() / 4 / largest, 1, kFetchThreads);
  MakeRoom(threads * largest);
  SC_TRY(MakeFolder(folder_, 0755));
  SC_TRY(ParallelFor(image->sources.size(), threads, [&](std::size_t i) -> Status {
    if (const auto same = held.find(image->sources[i]); same != held.end()) {
      image->deltas[i] = same->second;
      return {};
    }
    const Result<Bytes> delta = files.Get(shard.files(static_cast<int>(i)));
    if (!delta) {
      return Fail(code::kUnavailable,
                  std::format("{} is unreachable: {}", cluster::Describe(state, shard.key()),
                              delta.error().cause),
                  "Run 'shellcube status' to see which nodes are down, and start them.");
    }
    image->deltas[i] = SC_TRY(Spill(folder_, *delta));
    return {};
  }));

  image->path = folder_ / std::format("table-{}-{:016x}", shard.key().table(), RandomId());
  Bytes written;
  SC_TRY(schema::WriteImage(image->deltas, builds_on ? earlier->dictionary : schema::Dictionary(),
                            [&](std::size_t size) -> Result<std::span<char>> {
                              const MappedFile file = SC_TRY(MakeMappedFile(image->path, size));
                              written = file.bytes;
                              return file.writable;
                            }));
  written = SC_TRY(store::MapForCheckedReads(image->path));
  image->guard.Watch(image->path, written.view);
  image->dictionary = SC_TRY(schema::Dictionary::Open(
      written, [&guard = image->guard](const Error&) { guard.NoteDamage(); }));
  return image;
}

}  // namespace shellcube::gateway
