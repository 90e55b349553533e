#include "cluster/transfer/shape_logs.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <ranges>
#include <tuple>

#include "base/parallel.h"
#include "cube/shape_log.h"
#include "proto/node.pb.h"

namespace shellcube::cluster {
namespace {

// Long, since a choice is made without the log of a gateway that misses it.
constexpr std::chrono::seconds kChoicePatience{10};
constexpr std::chrono::seconds kBackupPatience{3};
// About 400 kB of each manifest. A longer log's other forms were mostly asked once.
constexpr int kFormsBackedUp = 10'000;

CollectedShapes Collect(std::span<const Member> gateways, net::Network& network, TableId table,
                        std::chrono::seconds patience) {
  pb::ShapesRequest request;
  request.set_table(std::to_underlying(table));
  CollectedShapes collected;
  cube::ShapeLog log;
  std::mutex mutex;
  std::ignore = ParallelFor(gateways.size(), gateways.size(), [&](std::size_t index) {
    const auto reply = network.Ask<pb::Shapes>({gateways[index].Address(), net::Role::kGateway},
                                               request, {}, patience);
    const std::scoped_lock lock(mutex);
    reply ? log.Add(reply->message) : collected.silent_gateways.push_back(gateways[index].name);
    return Status();
  });
  collected.shapes = log.ToMessage();
  return collected;
}

}  // namespace

CollectedShapes CollectShapes(const Config& config, net::Network& network, TableId table) {
  return Collect(config.WithRole(net::Role::kGateway), network, table, kChoicePatience);
}

void BackUpShapes(const Config& config, net::Network& network, pb::Backup& backup) {
  std::vector<Member> gateways = config.WithRole(net::Role::kGateway);
  for (const pb::Table& table : backup.tables()) {
    if (table.has_derived()) continue;
    CollectedShapes collected = Collect(gateways, network, TableId{table.id()}, kBackupPatience);
    std::erase_if(gateways, [&](const Member& gateway) {
      return std::ranges::contains(collected.silent_gateways, gateway.name);
    });
    auto& all = *collected.shapes.mutable_shapes();
    if (std::ranges::none_of(all, &pb::Shape::has_form)) continue;
    std::ranges::stable_sort(all, std::greater(), &pb::Shape::requests);
    pb::Shapes& kept = *backup.add_shapes();
    kept.set_table(table.id());
    for (pb::Shape& shape : all | std::views::take(kFormsBackedUp))
      *kept.add_shapes() = std::move(shape);
  }
}

void RestoreShapes(const Config& config, net::Network& network, const pb::Backup& backup,
                   const std::function<TableId(std::uint32_t saved)>& new_id) {
  if (backup.shapes().empty()) return;
  pb::RestoreShapesRequest request;
  *request.mutable_tables() = backup.shapes();
  for (pb::Shapes& log : *request.mutable_tables())
    log.set_table(std::to_underlying(new_id(log.table())));
  for (const Member& gateway : config.WithRole(net::Role::kGateway)) {
    if (network.Ask<pb::Done>({gateway.Address(), net::Role::kGateway}, request, {},
                              kBackupPatience))
      return;
  }
}

}  // namespace shellcube::cluster
