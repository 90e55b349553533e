#include "store/evening.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace shellcube::store {
namespace {

// A disk with less room than this many times a slice is left alone, so that no move fills it.
constexpr std::uint64_t kLeastRoomInSlices = 16;

using Slices = std::map<std::uint32_t, std::uint64_t>;  // Their bytes, by id.

// Fewer say more of chance than of which copies are preferred.
constexpr std::uint64_t kLeastScans = 200;

// Moves one of `slices`, from the disk that has the most of `counted`.
std::optional<DiskMove> PlanForTable(std::span<const DiskContents> disks, std::uint32_t table,
                                     std::span<const Slices> counted,
                                     std::span<const Slices> slices) {
  const auto count = [&](std::size_t disk) { return counted[disk].size(); };
  const auto all = std::views::iota(std::size_t{0}, disks.size());
  const std::size_t from = std::ranges::max(all, {}, count);
  if (slices[from].empty()) return std::nullopt;
  const std::uint64_t largest = std::ranges::max(slices[from] | std::views::values);
  auto roomy = all | std::views::filter([&](std::size_t disk) {
                 return disks[disk].free_bytes >= kLeastRoomInSlices * largest;
               });
  if (roomy.empty()) return std::nullopt;
  const std::size_t to = std::ranges::min(roomy, {}, count);
  if (count(from) < count(to) + 2) return std::nullopt;

  // First, one that is partly there already.
  const std::uint32_t id =
      std::ranges::max(slices[from] | std::views::keys, {},
                       [&](std::uint32_t one) { return slices[to].contains(one); });
  DiskMove move{.from = from, .to = to};
  std::ranges::copy_if(disks[from].files, std::back_inserter(move.files),
                       [&](const FileName& name) {
                         return name.shard == ShardName{table, pb::SHARD_KIND_SLICE, id};
                       });
  return move;
}

}  // namespace

std::optional<DiskMove> PlanDiskMove(std::span<const DiskContents> disks, const ScanCounts& scans) {
  std::map<std::uint32_t, std::vector<Slices>> tables;
  for (std::size_t disk = 0; disk < disks.size(); ++disk) {
    for (const FileName& name : disks[disk].files) {
      if (name.shard.kind != pb::SHARD_KIND_SLICE) continue;
      std::vector<Slices>& slices =
          tables.try_emplace(name.shard.table, disks.size()).first->second;
      slices[disk][name.shard.id] += name.bytes;
    }
  }
  for (const auto& [table, slices] : tables) {
    const auto scans_of = [&](const auto& slice) -> std::uint64_t {
      const auto found = scans.find({table, pb::SHARD_KIND_SLICE, slice.first});
      return found == scans.end() ? 0 : found->second;
    };
    const std::uint64_t most =
        std::ranges::max(slices | std::views::join | std::views::transform(scans_of));
    std::vector<Slices> busy(disks.size());
    std::vector<Slices> idle(disks.size());
    for (std::size_t disk = 0; disk < disks.size(); ++disk) {
      for (const auto& slice : slices[disk]) {
        (most >= kLeastScans && 2 * scans_of(slice) > most ? busy : idle)[disk].insert(slice);
      }
    }
    if (auto move = PlanForTable(disks, table, busy, busy)) return move;
    if (auto move = PlanForTable(disks, table, slices, idle)) return move;
  }
  return std::nullopt;
}

}  // namespace shellcube::store
