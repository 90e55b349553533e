#include "cluster/transfer/deltas.h"

#include <deque>
#include <future>
#include <ranges>

#include "base/parallel.h"
#include "cluster/snapshot.h"
#include "schema/dictionary.h"
#include "schema/labels.h"

namespace shellcube::cluster {
namespace {

constexpr std::size_t kAtOnce = 8;  // See schema::kMostDeltaBytes.

Result<std::vector<Bytes>> FetchAll(Files& files, const auto& wanted) {
  std::vector<Bytes> fetched(wanted.size());
  SC_TRY(ParallelFor(fetched.size(), kAtOnce, [&](std::size_t i) -> Status {
    fetched[i] = SC_TRY(files.Get(wanted[static_cast<int>(i)]));
    return {};
  }));
  return fetched;
}

}  // namespace

const pb::Shard& SoleShard(const pb::Table& table, pb::ShardKind kind) {
  const pb::Shard* shard = FindShard(table, kind, 0);
  SC_CHECK(shard != nullptr);
  return *shard;
}

std::uint64_t BytesOf(const pb::Shard& shard) {
  std::uint64_t bytes = 0;
  for (const pb::File& file : shard.files()) bytes += file.bytes();
  return bytes;
}

Result<pb::DictionaryDelta> FetchDeltas(Files& files, const pb::Shard& shard) {
  return schema::JoinDeltas(SC_TRY(FetchAll(files, shard.files())));
}

Status ForEachDelta(Files& files, const pb::Shard& shard,
                    const std::function<Status(const pb::File&, pb::DictionaryDelta&)>& use) {
  for (const auto some : std::views::chunk(shard.files(), kAtOnce)) {
    const std::vector<Bytes> fetched = SC_TRY(FetchAll(files, some));
    for (const auto& [file, bytes] : std::views::zip(some, fetched)) {
      pb::DictionaryDelta delta = SC_TRY(schema::DecodeDelta(bytes.view));
      SC_TRY(use(file, delta));
    }
  }
  return {};
}

Status ForEachLabel(Files& files, const pb::Table& table, ColumnId column,
                    const std::function<void(std::int64_t, std::string_view)>& use) {
  const auto visit = [&](const pb::File&, const pb::DictionaryDelta& delta) {
    for (const pb::ColumnDelta& added : delta.columns()) {
      if (ColumnId{added.id()} != column) continue;
      auto number = static_cast<std::int64_t>(added.first());
      for (const std::string_view label : schema::SplitLabels(added.labels())) use(number++, label);
    }
    return Status();
  };
  return ForEachDelta(files, SoleShard(table, pb::SHARD_KIND_DICTIONARY), visit);
}

Result<pb::Shard> StoreDeltas(Files& files, std::uint64_t change, const pb::Shard& shard,
                              const std::function<Status(schema::DeltaCutter&)>& fill) {
  pb::Shard stored = shard;
  stored.clear_files();
  std::deque<std::future<Result<pb::File>>> writes;
  const auto await_all_but = [&](std::size_t count) -> Status {
    for (; writes.size() > count; writes.pop_front())
      *stored.add_files() = SC_TRY(writes.front().get());
    return {};
  };
  schema::DeltaCutter cutter(
      [&](const pb::DictionaryDelta& delta) {
        writes.push_back(
            std::async(std::launch::async, [&, bytes = Bytes::Own(schema::EncodeDelta(delta))] {
              return files.Put(change, shard, bytes);
            }));
        return await_all_but(kAtOnce / 2);
      },
      BytesOf(shard));
  SC_TRY(fill(cutter));
  SC_TRY(cutter.Flush());
  SC_TRY(await_all_but(0));
  return stored;
}

Result<pb::Shard> StoreDeltas(Files& files, std::uint64_t change, const pb::Shard& shard,
                              const pb::DictionaryDelta& delta) {
  return StoreDeltas(files, change, shard,
                     [&](schema::DeltaCutter& cutter) { return cutter.Add(delta); });
}

Result<Purged> PurgeDictionary(Files& files, std::uint64_t change, const pb::Shard& shard,
                               schema::Purge::IsUsed is_used) {
  const schema::Purge purge(std::move(is_used));
  Purged purged{.dictionary = shard};
  purged.dictionary.clear_files();
  const auto rewrite = [&](const pb::File& file, pb::DictionaryDelta& delta) -> Status {
    if (purged.outcome && purge.Apply(delta)) {
      const Result<pb::Shard> stored = StoreDeltas(files, change, shard, delta);
      if (stored) {
        purged.dictionary.mutable_files()->MergeFrom(stored->files());
        return {};
      }
      purged.outcome = std::unexpected(stored.error());
      if (!stored.error().Is(code::kDiskFull)) return purged.outcome;
    }
    *purged.dictionary.add_files() = file;
    return {};
  };
  SC_TRY(ForEachDelta(files, shard, rewrite));
  return purged;
}

}  // namespace shellcube::cluster
