#include "simulate/referee.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/file_digest.h"
#include "cluster/commit/records.h"
#include "cluster/witness/lineage.h"
#include "cluster/witness/quorum.h"
#include "schema/schema.h"
#include "simulate/report.h"
#include "store/file_name.h"

namespace shellcube::simulate {
namespace {

std::optional<store::FileName> NameAt(std::string_view path) {
  return store::FileName::Parse(path.substr(path.rfind('/') + 1));
}

std::set<std::string> ObjectsIn(const pb::State& state) {
  std::set<std::string> objects;
  for (const pb::User& user : state.access().users()) objects.insert(user.name());
  const pb::Table* table = cluster::FindTable(state, kTable);
  if (table != nullptr && schema::PrintSchema(table->schema()).contains("[nulls]"))
    objects.insert("nulls");
  if (const pb::Table* other = cluster::FindTable(state, kOtherTable)) {
    objects.insert(kOtherTable);
    if (schema::FindColumn(other->schema(), "dose")) objects.insert("dose");
  }
  return objects;
}

bool HasNamesOf(const pb::State& state, const Model& model) {
  return ObjectsIn(state) == model.objects &&
         std::ranges::is_permutation(state.releases(), std::views::keys(model.releases), {},
                                     &pb::Release::name);
}

bool OrderMatters(cluster::Order one, cluster::Order other) {
  using enum cluster::Order;
  return one != kAny && other != kAny && (one == kOverrides || other == kOverrides);
}

}  // namespace

Referee::Referee(World& world) : world_(world), records_(world.nodes.size()) {
  for (Machine& node : world.nodes) {
    node.disk.on_durable = std::bind_front(&Referee::OnDurable, this, node.member.id);
  }
  world.catalog.on_root = [this](const std::string& bytes) {
    const pb::Root root = cluster::DecodeRoot(bytes).value();
    authors_.try_emplace({root.version(), cluster::IdOf(root)}, run_of_[&Process::Current()]);
  };
  world.catalog.on_queued = [this] {
    if (Run* run = run_of_[&Process::Current()]) run->queued = std::min(run->queued, Now());
  };
}

void Referee::Begin(const Intent& intent) {
  run_of_[&Process::Current()] = &runs_.emplace_back(intent, latest().snapshot.root.version());
}

void Referee::End(const Status& outcome) {
  Run& run = *run_of_.at(&Process::Current());
  run.is_over = outcome || !outcome.error().Is(code::kOutcomeUnknown);
  if (!run.is_over) return;
  if (!outcome && !outcome.error().cause.starts_with("the change is committed")) {
    return Require(!run.has_committed, "'{}' committed, and failed: {}", run.intent.name,
                   outcome.error().cause);
  }
  const auto meanwhile = std::ranges::subrange(versions_.find(run.first_version), versions_.end());
  Require(run.has_committed || std::ranges::any_of(std::views::values(meanwhile),
                                                   run.intent.is_done, &Version::model),
          "'{}' succeeded, and is not published", run.intent.name);
}

void Referee::Apply(Run& run, Model& model) {
  const std::string& name = run.intent.name;
  Require(!std::exchange(run.has_committed, true), "'{}' committed twice", name);
  Require(!run.is_over, "'{}' committed after it had ended", name);
  for (const Run& other : runs_) {
    Require(!other.has_committed || other.began <= run.queued ||
                !OrderMatters(run.intent.order, other.intent.order),
            "'{}' committed after the later '{}'", name, other.intent.name);
  }
  run.intent.edit(model);
}

void Referee::NoteSeen(std::uint64_t epoch) {
  Require(epoch <= latest().snapshot.root.epoch(), "epoch {} was acknowledged unpublished", epoch);
  seen_epoch_ = std::max(seen_epoch_, epoch);
}

const Referee::Version& Referee::VersionOf(const pb::Root& root) const {
  const auto found = versions_.find(root.version());
  Require(found != versions_.end() && cluster::SameVersion(found->second.snapshot.root, root),
          "version {} was read, but no write quorum has synced it", root.version());
  return found->second;
}

std::function<void()> Referee::Pin(const Version& version, std::function<bool()> is_owed) {
  holds_.emplace_front(version, std::move(is_owed));
  return [this, hold = holds_.begin()] { holds_.erase(hold); };
}

void Referee::PutBack(Machine& node, const Disk::Files& copy, std::string_view prefix) {
  const std::uint32_t id = node.member.id;
  std::vector<Digest> held;
  for (const auto& [file, copies] : copies_) {
    if (Find(id, file) != nullptr) held.push_back(file);
  }
  node.disk.PutBack(copy, prefix);
  for (const Digest& file : held) {
    if (Find(id, file) == nullptr) copies_[file].destroyed.insert(id);
  }
}

void Referee::DamageFile(Machine& node) {
  std::vector<std::string> paths;
  for (const auto& [path, contents] : node.disk.durable()) {
    if (NameAt(path) && !contents->is_damaged && !contents->bytes.empty()) paths.push_back(path);
  }
  if (paths.empty()) return;
  const std::string& path = AnyOf(paths);
  spdlog::warn("FAULT: {} is damaged", path);
  node.disk.FlipBit(path);
  copies_[NameAt(path)->digest].destroyed.insert(node.member.id);
}

std::string Referee::Disorder() const {
  const auto& [root, state] = latest().snapshot;
  std::set<std::pair<std::uint32_t, Digest>> listed;
  const auto list = [&](const pb::File& file) {
    for (const std::uint32_t node : file.holders()) listed.emplace(node, DigestOf(file));
  };
  list(root.state());
  for (const pb::Shard& shard : cluster::ShardsOf(state))
    std::ranges::for_each(shard.files(), list);
  for (const auto& [node, file] : listed) {
    if (Find(node, file) == nullptr) return std::format("node-{} lacks {}", node, file.Hex());
  }
  for (const Machine& node : world_.nodes) {
    for (const auto& [path, contents] : node.disk.durable()) {
      const auto name = NameAt(path);
      if (name && !listed.contains({node.member.id, name->digest})) return path + " is left over";
    }
  }
  return {};
}

void Referee::OnDurable(std::uint32_t node, const std::string& path) {
  const Disk::Files& files = world_.nodes[node].disk.durable();
  const auto found = files.find(path);
  if (path.ends_with("/witness") && found != files.end()) {
    return OnRecord(node, cluster::DecodeRoot(found->second->bytes).value());
  }
  const auto name = NameAt(path);
  if (!name) return;
  spdlog::debug("{} has {}", path, found == files.end() ? "gone" : "come");
  const Digest& file = name->digest;
  copies_[file].names[node].insert(path);
  copies_[file].moved.erase(node);
  if (found != files.end()) return;
  if (latest().files.contains(file)) CheckCopies(latest(), file, "clean-up left the latest");
  // On full disks a superseded state moves into memory, and is served from there.
  if (const Machine& machine = world_.nodes[node];
      machine.is_running() && machine.has_state_in_memory && machine.has_state_in_memory(file)) {
    copies_[file].moved.insert(node);
  }
  for (const Hold& hold : holds_) {
    if (hold.version.files.contains(file) && hold.is_owed()) {
      CheckCopies(hold.version, file, "clean-up left the pinned");
    }
  }
}

void Referee::OnRecord(std::uint32_t node, pb::Root root) {
  spdlog::debug("node-{} has version {} ({:x}) in ballot {}, endorsed {}, published {}", node,
                root.version(), cluster::IdOf(root), root.ballot(), root.endorsed(),
                root.published());
  const pb::Root& own = records_[node] = std::move(root);
  // A root that carries an earlier ballot's endorsement is only a promise, and may yet lose.
  if (!cluster::IsEndorsed(own)) return;
  auto& acceptors = acceptors_[{own.version(), cluster::IdOf(own), own.ballot()}];
  acceptors.insert(node);
  const auto has_it = [&](std::uint32_t other) {
    return acceptors.contains(other) && cluster::SameVersion(records_[other], own) &&
           records_[other].endorsed() >= own.endorsed();
  };
  if (cluster::HasWriteQuorum(own, has_it)) Publish(own);
}

void Referee::Publish(const pb::Root& root) {
  if (const auto known = versions_.find(root.version()); known != versions_.end()) {
    return Require(cluster::SameVersion(known->second.snapshot.root, root),
                   "two versions {} were published", root.version());
  }
  const Version& parent = latest();
  Require(root.version() == parent.snapshot.root.version() + 1 &&
              cluster::Includes(root, parent.snapshot.root),
          "version {} was published, and is no child of the last", root.version());
  spdlog::info("version {} is published, at epoch {}", root.version(), root.epoch());
  ++report->versions;

  Version& version = versions_[root.version()] = {.snapshot = {root, ReadState(root)},
                                                  .files = {DigestOf(root.state())},
                                                  .model = parent.model};
  for (const pb::Shard& shard : cluster::ShardsOf(version.snapshot.state)) {
    for (const pb::File& file : shard.files()) version.files.insert(DigestOf(file));
  }
  for (const Digest& file : version.files) CheckCopies(version, file, "a commit published");
  Run* run = authors_[{root.version(), cluster::IdOf(root)}];
  const auto commits = run != nullptr ? run->intent.commits : Intent::Commits::kLayouts;
  const bool is_epoch = root.epoch() != parent.snapshot.root.epoch();
  const bool is_empty = DigestOf(root.state()) == DigestOf(parent.snapshot.root.state());
  Require(!is_epoch || commits != Intent::Commits::kLayouts, "no command asked for epoch {}",
          root.epoch());
  if (is_epoch || (commits == Intent::Commits::kOneVersion && !is_empty))
    Apply(*run, version.model);
  Require(HasNamesOf(version.snapshot.state, version.model),
          "version {} has other tables, columns, users or releases than its commands asked for",
          root.version());
}

const Disk::Contents* Referee::Find(std::uint32_t node, const Digest& file) const {
  const auto copies = copies_.find(file);
  if (copies == copies_.end() || !copies->second.names.contains(node)) return nullptr;
  const Disk::Files& files = world_.nodes[node].disk.durable();
  for (const std::string& name : copies->second.names.at(node)) {
    const auto found = files.find(name);
    if (found != files.end() && !found->second->is_damaged) return found->second.get();
  }
  return nullptr;
}

pb::State Referee::ReadState(const pb::Root& root) const {
  for (const std::uint32_t node : root.state().holders()) {
    const Disk::Contents* contents = Find(node, DigestOf(root.state()));
    if (contents != nullptr) return cluster::DecodeState(contents->bytes).value();
  }
  Stop(std::format("a commit published version {}, whose state no holder has", root.version()));
}

// A copy that a fault destroyed is one of the two whose loss must be survived.
void Referee::CheckCopies(const Version& version, const Digest& file, std::string_view event) {
  const auto count = std::ranges::count_if(world_.nodes, [&](const Machine& node) {
    return Find(node.member.id, file) != nullptr ||
           copies_[file].destroyed.contains(node.member.id) ||
           (&version != &latest() && copies_[file].moved.contains(node.member.id));
  });
  if (count >= cluster::kCopies) return;
  Stop(std::format("{} version {} with {} copies of {}", event, version.snapshot.root.version(),
                   count, file.Hex()));
}

}  // namespace shellcube::simulate
