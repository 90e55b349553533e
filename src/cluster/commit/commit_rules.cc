#include "cluster/commit/commit_rules.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/file_digest.h"
#include "cluster/placement/holders.h"
#include "cluster/witness/lineage.h"

namespace shellcube::cluster {
namespace {

// Two shards may each have a file with the same bytes, on different nodes.
using FileInShard = std::pair<ShardId, Digest>;

FileInShard Identify(const pb::Shard& shard, const pb::File& file) {
  return {IdOf(shard.key()), DigestOf(file)};
}

using FileIndex = absl::flat_hash_map<FileInShard, const pb::File*>;

FileIndex IndexFiles(auto&& shards) {
  FileIndex files;
  for (const pb::Shard& shard : shards) {
    for (const pb::File& file : shard.files()) files[Identify(shard, file)] = &file;
  }
  return files;
}

void CopyHolders(const FileIndex& from, pb::State& state) {
  for (pb::Shard& shard : MutableShardsOf(state)) {
    for (pb::File& file : *shard.mutable_files()) {
      const auto found = from.find(Identify(shard, file));
      if (found != from.end()) *file.mutable_holders() = found->second->holders();
    }
  }
}

bool Excludes(const pb::StagingRecord& a, const pb::StagingRecord& b) {
  const auto rewrite_excludes = [](pb::TableLock one, pb::TableLock other) {
    return one == pb::TABLE_LOCK_REWRITE && other != pb::TABLE_LOCK_NONE &&
           other != pb::TABLE_LOCK_LEARN;
  };
  if (a.table() != b.table() || a.lock() == pb::TABLE_LOCK_NONE) return false;
  return a.lock() == b.lock() || rewrite_excludes(a.lock(), b.lock()) ||
         rewrite_excludes(b.lock(), a.lock());
}

}  // namespace

const OpenChange* Blocker(std::span<const OpenChange> changes, const OpenChange& mine) {
  const auto found = std::ranges::find_if(changes, [&](const OpenChange& other) {
    return other.revision < mine.revision && Excludes(other.record, mine.record);
  });
  return found == changes.end() ? nullptr : &*found;
}

std::uint64_t PlaceOf(const OpenChange& change) {
  return change.record.place() != 0 ? change.record.place() : change.id();
}

bool MustGiveWay(std::span<const OpenChange> changes, const OpenChange& mine) {
  return std::ranges::any_of(changes, [&](const OpenChange& other) {
    return other.revision > mine.revision && PlaceOf(other) < PlaceOf(mine) &&
           Excludes(other.record, mine.record);
  });
}

void Advance(pb::State& state, Effect effect) {
  state.set_version(state.version() + 1);
  if (effect == Effect::kNewEpoch || effect == Effect::kErasure) state.set_epoch(state.epoch() + 1);
  if (effect == Effect::kErasure) state.set_erasure_version(state.version());
}

void Descend(const StoredRoot& parent, std::uint64_t random, pb::Root& root) {
  root.set_id_base(parent.MayHaveGoneBack() ? IdBaseAt(root.version()) : parent.root.id_base());
  root.set_catalog_term(parent.term);
  SetLineage(root, parent.root, random);
}

pb::Root EmptyChild(const StoredRoot& parent, std::uint64_t random) {
  pb::Root child = parent.root;
  child.set_version(child.version() + 1);
  child.clear_published();
  Descend(parent, random, child);
  return child;
}

std::vector<pb::Shard> NewFiles(const pb::State& parent, const pb::State& state) {
  absl::flat_hash_set<FileInShard> old_files;
  for (const pb::Shard& shard : ShardsOf(parent)) {
    for (const pb::File& file : shard.files()) old_files.insert(Identify(shard, file));
  }
  std::vector<pb::Shard> added;
  const auto is_old = [&](const pb::Shard& shard) {
    return [&](const pb::File& file) { return old_files.contains(Identify(shard, file)); };
  };
  for (const pb::Shard& shard : ShardsOf(state)) {
    if (std::ranges::all_of(shard.files(), is_old(shard))) continue;
    auto& files = *added.emplace_back(shard).mutable_files();
    files.erase(std::remove_if(files.begin(), files.end(), is_old(shard)), files.end());
  }
  return added;
}

void KeepHolders(const pb::State& parent, pb::State& state) {
  CopyHolders(IndexFiles(ShardsOf(parent)), state);
}

std::vector<std::uint32_t> Stranded(const pb::Shard& whole, const pb::Shard& added) {
  if (CompleteHolders(whole).size() >= kCopies) return {};
  pb::Shard old = whole;
  auto& files = *old.mutable_files();
  files.erase(std::remove_if(files.begin(), files.end(),
                             [&](const pb::File& file) {
                               return std::ranges::contains(
                                   added.files(), DigestOf(file),
                                   [](const pb::File& one) { return DigestOf(one); });
                             }),
              files.end());
  std::vector<std::uint32_t> nodes = CompleteHolders(old);
  const std::vector<std::uint32_t> served = CompleteHolders(added);
  std::erase_if(nodes, [&](std::uint32_t node) { return std::ranges::contains(served, node); });
  return nodes;
}

Status CheckAnswerable(const pb::State& state, std::span<const pb::Shard> added) {
  const auto shards = IndexShards(state);
  for (const pb::Shard& addition : added) {
    const pb::Shard& whole = *shards.at(IdOf(addition.key()));
    if (CompleteHolders(whole).empty() && !Stranded(whole, addition).empty()) {
      return Fail(code::kUnavailable,
                  "no node that holds " + Describe(state, whole.key()) + " can take its new file",
                  "See `shellcube status`.");
    }
  }
  return {};
}

bool AreSecure(std::span<const pb::Shard> confirmed, std::span<const pb::Shard> added,
               const pb::State& state) {
  const std::set<std::uint32_t> in_service = NodesInService(state);
  const auto counts = [&](std::uint32_t node) { return in_service.contains(node); };
  const FileIndex known = IndexFiles(confirmed);
  return std::ranges::all_of(std::views::keys(IndexFiles(added)), [&](const FileInShard& file) {
    const auto found = known.find(file);
    return found != known.end() &&
           std::ranges::count_if(found->second->holders(), counts) >= kCopies;
  });
}

void DropLeavers(const pb::State& state, std::span<pb::Shard> shards) {
  const std::set<std::uint32_t> in_service = NodesInService(state);
  for (pb::Shard& shard : shards) {
    for (pb::File& file : *shard.mutable_files())
      erase_if(*file.mutable_holders(), [&](auto node) { return !in_service.contains(node); });
  }
}

void ApplyHolders(std::span<const pb::Shard> shards, pb::State& state) {
  CopyHolders(IndexFiles(shards), state);
}

Transaction CommitOf(const pb::Root& root, std::uint64_t parent_revision,
                     const OpenChange& change) {
  const std::string key = KeyUnder(kChangesPrefix, change.lease);
  Transaction commit = ReplaceRoot(root, parent_revision);
  commit.guards.push_back({key, Transaction::Guard::kCreated, change.revision});
  commit.puts.push_back({key, change.record.SerializeAsString(), change.lease});
  return commit;
}

Transaction NoticeOf(const Transaction& commit) {
  return {.guards = commit.guards, .puts = {{.key = kProposalKey}}};
}

bool HasCommandsOf(const pb::State& later, const pb::State& state) {
  const int last = state.commands_size() - 1;
  return last < 0 || (last < later.commands_size() && later.commands(last) == state.commands(last));
}

}  // namespace shellcube::cluster
