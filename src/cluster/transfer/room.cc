#include "cluster/transfer/room.h"

#include <algorithm>
#include <ranges>

#include "cluster/transfer/ask_all.h"

namespace shellcube::cluster {
namespace {

// As long as a node may be silent before a write gives it up.
constexpr std::chrono::seconds kProbeTimeout{3};

}  // namespace

Room::Room(const Nodes& nodes, std::span<const Result<pb::NodeStatus>> statuses) {
  std::map<std::pair<std::string, std::uint64_t>, std::size_t> by_device;
  for (const auto& [node, status] : std::views::zip(nodes, statuses)) {
    if (!status) continue;
    const std::string host = node.address().substr(0, node.address().rfind(':'));
    for (const pb::DiskStatus& disk : status->disks()) {
      if (!disk.failure().empty()) continue;
      std::size_t place = free_bytes_.size();
      if (disk.device() != 0)
        place = by_device.try_emplace({host, disk.device()}, place).first->second;
      if (place == free_bytes_.size()) free_bytes_.push_back(disk.free_bytes());
      free_bytes_[place] = std::min(free_bytes_[place], disk.free_bytes());  // The latest to write.
      places_[node.id()].push_back(place);
    }
  }
}

Room Room::Measure(net::Network& network, const Nodes& nodes) {
  return {nodes, Probe(network, nodes, kProbeTimeout)};
}

bool Room::Take(const pb::Shard& shard, std::uint32_t pieces) {
  std::vector<std::pair<std::size_t, std::uint64_t>> taken;
  for (const std::uint32_t home : shard.homes()) {
    const auto places = places_.find(home);
    if (places == places_.end()) continue;
    for (std::uint32_t piece = 0; piece < pieces * shard.files_size(); ++piece) {
      const std::uint64_t own = shard.files(static_cast<int>(piece / pieces)).bytes() / pieces;
      const std::uint64_t wanted = has_slack_ ? own + (own / 4) : own;
      const std::size_t roomiest = std::ranges::max(
          places->second, {}, [&](std::size_t place) { return free_bytes_[place]; });
      if (free_bytes_[roomiest] < wanted) {
        for (const auto& [place, bytes] : taken) free_bytes_[place] += bytes;
        return false;
      }
      free_bytes_[roomiest] -= wanted;
      taken.emplace_back(roomiest, wanted);
    }
  }
  return true;
}

}  // namespace shellcube::cluster
