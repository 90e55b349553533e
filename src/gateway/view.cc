#include "gateway/view.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <limits>

#include "cluster/derived/tables.h"
#include "cluster/erasure/marks.h"
#include "cluster/erasure/releases.h"
#include "cluster/gather/joint_slices.h"
#include "cluster/placement/heirs.h"
#include "cluster/rights/users.h"
#include "proto/node.pb.h"
#include "query/scan/sample.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;

// Nothing waits for it. A node that misses its parcels says so, and is reminded.
constexpr auto kPrepareTimeout = 10s;
// Every query that a node refuses for want of a parcel would otherwise send it them all again.
constexpr auto kBetweenReminders = 100ms;

Source MakeSource(const pb::State& state, std::vector<cluster::PlacedParcel> parcels,
                  std::size_t tree_from_nodes = std::numeric_limits<std::size_t>::max()) {
  Source source{.parcels = std::move(parcels)};
  for (const auto& placed : source.parcels) source.shards += placed.parcel.shards_size();
  source.flat = std::make_shared<cluster::Routes>(cluster::FlatRoutes(state, source.parcels));
  if (std::min(source.parcels.size(), source.flat->addresses.size()) >= tree_from_nodes) {
    source.tree = std::make_shared<cluster::Routes>(cluster::TreeRoutes(state, source.parcels));
  }
  return source;
}

TableView MakeTableView(const pb::State& state, const pb::Table& stored,
                        std::size_t tree_from_nodes) {
  std::unique_ptr<const pb::Table> marked;
  if (cluster::HasMarks(stored))
    marked = std::make_unique<pb::Table>(cluster::WithMarksInSlices(stored));
  const pb::Table& table = marked ? *marked : stored;
  TableView view{.table = &table,
                 .marked = std::move(marked),
                 .layout = table.layout(),
                 .router = std::make_unique<cube::Router>(table)};
  view.layout.clear_learned();
  view.assembler = std::make_unique<cube::Assembler>(*view.router);
  std::vector<const pb::Shard*> slices;
  for (const pb::Shard& shard : table.shards()) {
    if (shard.key().kind() == pb::SHARD_KIND_SLICE) slices.push_back(&shard);
    if (shard.key().kind() == pb::SHARD_KIND_CUBE) {
      view.cubes.emplace(shard.key().id(),
                         MakeSource(state, cluster::MakeParcels(state, std::array{&shard})));
    }
  }
  view.slices = MakeSource(state, cluster::MakeParcels(state, slices), tree_from_nodes);
  return view;
}

pb::Derived ForBackends(const pb::State& state, pb::Derived derived) {
  derived.clear_made();
  derived.clear_last_write();
  derived.mutable_definition()->clear_grants();
  derived.mutable_definition()->clear_comments();
  for (pb::DerivedSource& source : *derived.mutable_sources()) {
    if (const pb::Table* facts = cluster::FindSource(state, source)) source.set_table(facts->id());
  }
  return derived;
}

}  // namespace

std::optional<Source> FewOfSample(const pb::State& state, const Source& source,
                                  const pb::Sample& sample) {
  constexpr std::size_t kMostParcels = 32;  // A branch of the tree has as many.
  if (sample.halvings() == 0) return std::nullopt;
  const auto is_sampled = [&](const pb::Shard& shard) {
    return query::scan::HalfOf(sample, SliceId{shard.key().id()}) != 0;
  };
  Source few;
  for (const cluster::PlacedParcel& placed : source.parcels) {
    if (std::ranges::none_of(placed.parcel.shards(), is_sampled)) continue;
    if (few.parcels.size() == kMostParcels) return std::nullopt;
    // Its key is enough to name it in an error.
    auto& part = few.parcels.emplace_back(pb::Parcel(), placed.digest, placed.rows, placed.holders);
    *part.parcel.add_shards()->mutable_key() = placed.parcel.shards(0).key();
  }
  if (few.parcels.empty()) return std::nullopt;
  few.flat = std::make_shared<cluster::Routes>(cluster::FlatRoutes(state, few.parcels));
  return few;
}

Source OneByOne(const pb::State& state, const Source& source) {
  Source singles{.parcels = cluster::SplitParcels(source.parcels), .shards = source.shards};
  singles.flat = std::make_shared<cluster::Routes>(cluster::FlatRoutes(state, singles.parcels));
  return singles;
}

Result<ViewPtr> View::Make(cluster::SnapshotPtr snapshot, const View* earlier,
                           net::Network& network, DictionaryImages& images,
                           std::size_t tree_from_nodes) {
  const auto view = std::make_shared<View>(std::move(snapshot), network, tree_from_nodes);
  for (auto& [id, table] : view->tables_) {
    const TableView* before = earlier != nullptr ? earlier->FindTable(id) : nullptr;
    if (earlier != nullptr && before == nullptr) before = earlier->FindTable(table.table->origin());
    table.dictionary = SC_TRY(
        images.Make(view->state(), *table.table, before != nullptr ? before->dictionary : nullptr));
    const bool has_same_rows =
        before != nullptr && before->table->derived().stamp() == table.table->derived().stamp();
    table.rows_since = has_same_rows ? before->rows_since : view->state().version();
  }
  view->is_remade_ = earlier != nullptr && earlier->state().version() == view->state().version();
  view->Announce(earlier);
  return view;
}

bool View::AreDictionariesSound() const {
  const auto is_damaged = [](const auto& named) {
    return !named.second.dictionary->guard.IsSound();
  };
  return std::ranges::count_if(tables_, is_damaged) == 0;
}

void View::NoteDamage(std::string_view path) const {
  for (const auto& [id, table] : tables_) {
    if (table.dictionary->path == path) table.dictionary->guard.NoteDamage();
  }
}

Status View::VouchForDictionaries(const TableView& table) const {
  for (const std::uint32_t id : table.ids()) {
    if (tables_.at(id).dictionary->guard.IsSound()) continue;
    return Fail(code::kCorrupt, "the gateway's copy of a table's labels is damaged",
                "It is being made again. Repeat the transaction, and check the gateway's disk.");
  }
  return {};
}

void View::AddHoldings(const Source& source, Holdings& held) {
  for (const cluster::PlacedParcel& parcel : source.parcels) {
    for (const NodeId node : parcel.holders) held[node].push_back(&parcel);
  }
}

void View::Route() {
  for (const pb::Table& table : state().tables()) {
    tables_.emplace(table.id(), MakeTableView(state(), table, tree_from_nodes_));
  }
  for (const auto& [id, table] : tables_) {
    AddHoldings(table.slices, held_);
    for (const auto& [fragment, cube] : table.cubes) AddHoldings(cube, held_);
  }
}

ViewPtr View::WithHoldersFrom(const View& newer) const {
  const std::scoped_lock lock(relocating_);
  if (std::exchange(relocated_for_, newer.state().version()) == newer.state().version()) {
    return relocated_;
  }
  const auto snapshot = std::make_shared<cluster::Snapshot>(*snapshot_);
  cluster::AddHeirs(newer.state(), snapshot->state);
  const auto view = std::make_shared<View>(snapshot, network_, tree_from_nodes_);
  for (auto& [id, table] : view->tables_) table.dictionary = tables_.at(id).dictionary;
  view->Announce(this);
  return relocated_ = view;
}

Result<ViewPtr> View::WithDrafts(pb::State drafted,
                                 const std::map<std::uint32_t, std::uint64_t>& later_rows,
                                 const View* earlier, const DictionaryImages& images) const {
  const auto snapshot = std::make_shared<cluster::Snapshot>(snapshot_->root, std::move(drafted));
  const auto view = std::make_shared<View>(snapshot, network_, tree_from_nodes_);
  view->drafted_on_ = shared_from_this();
  for (auto& [id, table] : view->tables_) {
    const TableView* before =
        earlier != nullptr && table.table->has_derived() ? earlier->FindTable(id) : nullptr;
    if (before == nullptr) before = FindTable(id);
    table.dictionary = SC_TRY(
        images.MakeAside(state(), *table.table, before != nullptr ? before->dictionary : nullptr));
    if (const TableView* own = FindTable(id)) table.rows_since = own->rows_since;
    if (later_rows.contains(id)) table.rows_since = later_rows.at(id);
  }
  view->Announce(this);
  return view;
}

std::string View::StampsOf(std::span<const std::uint32_t> ids) const {
  std::string stamps;
  for (const std::uint32_t id : ids) {
    if (const pb::Table& table = *tables_.at(id).table; table.has_derived())
      stamps += std::format("{:016x}", table.derived().stamp());
  }
  return stamps;
}

Result<ViewPtr> View::OfRelease(const std::string& name) const {
  const std::scoped_lock lock(releasing_);
  if (const auto made = releases_.find(name); made != releases_.end()) return made->second;
  const auto released = std::make_shared<cluster::Snapshot>(
      snapshot_->root, SC_TRY(cluster::AsReleased(state(), name)));
  const auto view = std::make_shared<View>(released, network_, tree_from_nodes_);
  view->drafted_on_ = drafted_on_;
  for (const pb::Table& table : state().tables()) {
    if (table.has_derived())
      view->tables_.at(table.id()).dictionary = tables_.at(table.id()).dictionary;
    if (!std::ranges::contains(table.releases(), name, &pb::ReleasedBatches::release)) continue;
    TableView& its = view->tables_.at(table.origin() != 0 ? table.origin() : table.id());
    its.dictionary = tables_.at(table.id()).dictionary;
    if (!cluster::HasCubes(table) || cluster::HasCubes(*its.table)) continue;
    if (const auto last = cluster::LastOfPresentBatches(state(), table, name)) {
      its.present = weak_from_this();
      its.last_batch = *last;
    }
  }
  view->Announce(this);
  return releases_[name] = view;
}

const TableView* View::FindTable(std::uint32_t id) const {
  const auto found = tables_.find(id);
  return found == tables_.end() ? nullptr : &found->second;
}

const TableView& View::Join(const std::vector<std::uint32_t>& ids) const {
  const std::scoped_lock joining(joining_);
  const auto [found, is_new] = joins_.try_emplace(ids);
  TableView& joint = found->second;
  if (!is_new) return joint;
  std::vector<const pb::Table*> tables;
  for (const std::uint32_t id : ids) tables.push_back(tables_.at(id).table);
  joint.table = tables.front();
  joint.joined = ids;
  joint.slices = MakeSource(state(), cluster::MakeJointParcels(state(), tables), tree_from_nodes_);
  Holdings news;
  AddHoldings(joint.slices, news);
  for (const auto& [node, parcels] : news) Prepare(node, parcels);
  const std::scoped_lock lock(mutex_);
  AddHoldings(joint.slices, held_jointly_);
  return joint;
}

pb::PinReply View::Describe(bool with_tables) const {
  pb::PinReply reply;
  reply.set_version(state().version());
  reply.set_base(state().version());
  reply.set_epoch(state().epoch());
  reply.set_access_serial(state().access().serial());
  reply.set_erasure_serial(cluster::WithdrawalSerial(state().access()));
  reply.set_saved_serial(state().saved_serial());
  if (!with_tables && !is_remade_) return reply;
  for (const pb::Table& table : state().tables()) {
    if (table.origin() != 0) continue;
    const TableView& view = tables_.at(table.id());
    pb::PinnedTable& pinned = *reply.add_tables();
    pinned.set_id(table.id());
    *pinned.mutable_schema() = table.schema();
    *pinned.mutable_layout() = view.layout;
    pinned.set_dictionary_path(view.dictionary->path.string());
    if (table.has_derived()) *pinned.mutable_derived() = ForBackends(state(), table.derived());
    pinned.set_rows_since(view.rows_since);
    pinned.set_has_erased_rows(table.has_erasing());
    for (const auto& parcel : view.slices.parcels) pinned.set_rows(pinned.rows() + parcel.rows);
  }
  return reply;
}

void View::Announce(const View* earlier) const {
  for (const auto& [node, parcels] : held_) {
    absl::flat_hash_set<Digest> known;
    if (earlier != nullptr && earlier->held_.contains(node)) {
      for (const auto* parcel : earlier->held_.at(node)) known.insert(parcel->digest);
    }
    Parcels news = parcels;
    std::erase_if(news, [&](const auto* parcel) { return known.contains(parcel->digest); });
    if (!news.empty()) Prepare(node, news);
  }
}

void View::Remind(NodeId node) const {
  std::unique_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (now < next_reminder_[node]) return;
  next_reminder_[node] = now + kBetweenReminders;
  Parcels parcels = held_jointly_[node];
  lock.unlock();
  if (const auto held = held_.find(node); held != held_.end()) {
    parcels.insert(parcels.end(), held->second.begin(), held->second.end());
  }
  if (!parcels.empty()) Prepare(node, parcels);
}

// Nobody waits for it: a node that misses it says so when it is asked.
void View::Prepare(NodeId node, const Parcels& parcels) const {
  const pb::Node* holder = cluster::FindNode(state(), node);
  if (holder == nullptr) return;
  pb::PrepareRequest request;
  request.set_version(state().version());
  for (const auto* placed : parcels) *request.add_parcels() = placed->parcel;
  network_.Send<pb::Done>(net::NodeAt(holder->address(), holder->id()), request, {},
                          kPrepareTimeout, [](const auto&) {});
}

}  // namespace shellcube::gateway
