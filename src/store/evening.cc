#include "store/evening.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace shellcube::store {
namespace {

// A disk with less room than this many times a slice is left alone, so that no move fills it.
constexpr std::uint64_t kLeastRoomInSlices = 16;

using Slices = std::map<std::uint32_t, std::uint64_t>;  // Their bytes, by id.

std::optional<DiskMove> PlanForTable(std::span<const DiskContents> disks, std::uint32_t table,
                                     std::span<const Slices> slices) {
  const auto count = [&](std::size_t disk) { return slices[disk].size(); };
  const auto all = std::views::iota(std::size_t{0}, disks.size());
  const std::size_t from = std::ranges::max(all, {}, count);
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

std::optional<DiskMove> PlanDiskMove(std::span<const DiskContents> disks) {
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
    if (auto move = PlanForTable(disks, table, slices)) return move;
  }
  return std::nullopt;
}

}  // namespace shellcube::store
