#include "controller/office.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>

#include "cluster/commit/bootstrap.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::controller {
namespace {

using namespace std::chrono_literals;
using cluster::Transaction;

// How long repairs wait for a dead leader. It must outlast an election of the catalog's.
constexpr auto kTermLifetime = 5s;
constexpr auto kUnfitPatience = 10s;
constexpr auto kStandAside = 3s;  // Several of the others' looks at the catalog.
constexpr auto kWitnessPatience = 1s;
constexpr auto kChangePatience = 3s;

}  // namespace

const cluster::OpenChange* View::Holder(const pb::Table& table, pb::TableLock lock) const {
  const auto first = std::ranges::find_if(changes, [&](const cluster::OpenChange& change) {
    return change.record.table() == table.id() && change.record.lock() == lock;
  });
  return first == changes.end() ? nullptr : &*first;
}

Office::Office(cluster::Cluster& cluster, const cluster::Config& config, std::string name)
    : cluster_(cluster), name_(std::move(name)), config_(config) {
  cluster::Snapshot unknown;
  for (const pb::Node& node : cluster::NodesOf(config)) *unknown.state.add_nodes() = node;
  view_.snapshot = std::make_shared<cluster::Snapshot>(std::move(unknown));
}

Status Office::Attend(bool reaches_enough) {
  const auto now = std::chrono::steady_clock::now();
  if (reaches_enough || !view().term) last_fit_ = now;
  if (now - last_fit_ > kUnfitPatience) {
    spdlog::warn("{} resigns, since it reaches too few nodes", name_);
    lease_.reset();
    next_bid_ = std::chrono::steady_clock::now() + kStandAside;
  }
  if (Status read = ReadCatalog(); !read) {
    std::ignore = AskWitnesses();
    return read;
  }
  return {};
}

Status Office::ReadCatalog() {
  const auto outcome = cluster_.catalog().Apply(
      {.read_prefixes = {cluster::kRootKey, cluster::kChangesPrefix, cluster::kLeaderKey,
                         cluster::kPurgedKey, kLaggardsPrefix}});
  std::unique_lock lock(mutex_);
  view_.catalog_up = outcome.has_value();
  const bool led = std::exchange(view_.term, std::nullopt).has_value();
  if (!outcome) return std::unexpected(outcome.error());

  const auto& leader = outcome->reads[2];
  const auto& purged = outcome->reads[3];
  view_.changes = SC_TRY(cluster::ChangesIn(outcome->reads[1]));
  if (purged.empty() || !absl::SimpleAtoi(purged.front().value, &view_.purged_version)) {
    view_.purged_version = 0;
  }
  view_.laggards.clear();
  for (const cluster::Entry& laggard : outcome->reads[4])
    view_.laggards.insert(laggard.key.substr(std::string_view(kLaggardsPrefix).size()));
  if (!leader.empty() && lease_ && leader.front().lease == lease_->id()) {
    view_.term = {cluster::kLeaderKey, Transaction::Guard::kCreated, leader.front().created};
    if (!led) spdlog::info("{} leads", name_);
  }
  lock.unlock();

  if (leader.empty() && std::chrono::steady_clock::now() >= next_bid_) SC_TRY(Bid());
  const pb::Root root = SC_TRY(cluster::RootIn(*outcome)).root;
  cluster_.witnesses().Learn(root);
  if (!is_marked_ || root.version() == 0) {
    is_marked_ = cluster::VoteOnFounding(cluster_.catalog(), config_, name_).value_or(false);
  }
  if (root.version() == 0) return {};
  Observe(SC_TRY(cluster_.Open(root)));
  return {};
}

Status Office::Bid() {
  cluster::Catalog& catalog = cluster_.catalog();
  lease_ = std::make_unique<cluster::Lease>(catalog, SC_TRY(catalog.Grant(kTermLifetime)),
                                            kTermLifetime);
  SC_TRY(catalog.Apply({.guards = {{cluster::kLeaderKey, Transaction::Guard::kCreated, 0}},
                        .puts = {{cluster::kLeaderKey, name_, lease_->id()}}}));
  return {};
}

Status Office::AskWitnesses() {
  const auto root =
      SC_TRY(cluster_.witnesses().Run(cluster::Inquiry::Kind::kRead, kWitnessPatience));
  Observe(SC_TRY(cluster_.Open(*root)));
  return {};
}

void Office::Observe(const cluster::SnapshotPtr& snapshot) {
  const std::lock_guard lock(mutex_);
  if (snapshot->root.version() > view_.snapshot->root.version()) view_.snapshot = snapshot;
}

View Office::view() {
  const std::lock_guard lock(mutex_);
  return view_;
}

cluster::ChangeOptions Office::OptionsFor(const View& view, std::string purpose) {
  return {.purpose = std::move(purpose),
          .lock_patience = {},
          .patience = kChangePatience,
          .fence = view.term};
}

}  // namespace shellcube::controller
