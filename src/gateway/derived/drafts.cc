#include "gateway/derived/drafts.h"

#include <algorithm>
#include <format>
#include <latch>
#include <set>

#include "base/random_id.h"
#include "cluster/derived/ids.h"
#include "cluster/derived/tables.h"
#include "cluster/erasure/marks.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/users.h"
#include "cluster/saved/derived_ties.h"
#include "cluster/transfer/deltas.h"
#include "cluster/transfer/relayout.h"
#include "proto/node.pb.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// As for a change of rights.
constexpr auto kPatience = 15s;
// Nothing sees a deadlock that spans gateways, or a lock of ours and one of PostgreSQL's.
constexpr auto kLockPatience = 60s;
constexpr auto kLookForCancel = 1s;
// A gateway that takes longer catches up by itself, and never answers from what it has outdated.
constexpr auto kRefreshTimeout = 2s;

constexpr std::string_view kNoTable = "42P01";
constexpr std::string_view kDeadlock = "40P01";

std::unexpected<Error> Dropped() {
  return Fail(kNoTable, "the table has been dropped through another gateway");
}

std::unexpected<Error> Conflict(const pb::Table& table) {
  return Fail(code::kConflict,
              std::format("table {} was changed by another transaction", table.schema().name()),
              "Run the transaction again.");
}

const pb::Table* Find(const pb::State& state, std::uint32_t id) {
  const auto found = std::ranges::find(state.tables(), id, &pb::Table::id);
  return found == state.tables().end() ? nullptr : &*found;
}

// A backend knows a fact table by its id, and one that it has copied from another record by its
// uid.
Status AddSources(const pb::State& state, const auto& sources, pb::Derived& derived) {
  for (pb::DerivedSource source : sources) {
    if (source.table() != 0) {
      const pb::Table* facts = Find(state, source.table());
      if (facts == nullptr)
        return Fail(kNoTable, std::format("table {} has been dropped", source.schema().name()));
      source.set_uid(facts->uid());
    }
    cluster::AddSource(derived, std::move(source));
  }
  return {};
}

std::string ListsOf(const pb::State& state, const pb::Table& table) {
  std::string digests;
  for (const pb::Table* facts : cluster::GovernorsOf(state, table)) {
    for (const pb::File& file : cluster::SoleShard(*facts, pb::SHARD_KIND_WITHDRAWN).files())
      digests += std::format("{:x} {:x} ", file.hash_high(), file.hash_low());
  }
  return digests;
}

const pb::Shard* SameShard(const pb::Table& table, const pb::Shard& shard) {
  const auto found = std::ranges::find_if(table.shards(), [&](const pb::Shard& one) {
    return one.key().kind() == shard.key().kind() && one.key().id() == shard.key().id();
  });
  return found == table.shards().end() ? nullptr : &*found;
}

// Whether it begins with all the runs of `earlier`, where that has them.
bool IsAppendedTo(const pb::Table& earlier, const pb::Table& table) {
  const auto hash = [](const pb::File& file) {
    return std::pair(file.hash_high(), file.hash_low());
  };
  return std::ranges::all_of(earlier.shards(), [&](const pb::Shard& shard) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE || shard.files().empty()) return true;
    const pb::Shard* same = SameShard(table, shard);
    return same != nullptr &&
           std::ranges::equal(shard.files(), same->files() | std::views::take(shard.files_size()),
                              {}, hash, hash);
  });
}

// Requires: IsAppendedTo. The labels that came with the other runs stay, and match no row.
void KeepOnlyRuns(const pb::Table& earlier, std::span<const pb::Shard> added, pb::Table& table) {
  for (pb::Shard& shard : *table.mutable_shards()) {
    if (shard.key().kind() != pb::SHARD_KIND_SLICE) continue;
    const pb::Shard* same = SameShard(earlier, shard);
    const int kept = same != nullptr ? same->files_size() : 0;
    int own = 0;
    for (const pb::Shard& one : added) {
      if (one.key().kind() == pb::SHARD_KIND_SLICE && one.key().id() == shard.key().id())
        own += one.files_size();
    }
    shard.mutable_files()->DeleteSubrange(kept, std::max(shard.files_size() - kept - own, 0));
  }
}

bool IsDrop(const pb::DerivedEdit& edit) { return !edit.has_definition(); }

void Stamp(pb::DerivedWrite& write) { write.set_unix_s(std::time(nullptr)); }

// Empty unless a user or a group has that name.
std::string TokenOf(const pb::Access& access, const std::string& role) {
  if (const pb::User* user = cluster::FindNamed(access.users(), role)) return user->token();
  const pb::Group* group = cluster::FindNamed(access.groups(), role);
  return group != nullptr ? group->token() : "";
}

pb::DerivedDefinition WithTokens(pb::DerivedDefinition definition, const pb::Access& access) {
  for (pb::DerivedDefinition::Grant& grant : *definition.mutable_grants())
    grant.set_token(TokenOf(access, grant.role()));
  return definition;
}

Status CheckNameIsOwn(const pb::State& state, const pb::Table& table) {
  const pb::Derived& own = table.derived();
  const auto is_namesake = [&](const pb::Table& other) {
    return other.id() != table.id() && other.derived().owner() == own.owner() &&
           other.derived().schema() == own.schema() &&
           other.derived().definition().name() == own.definition().name();
  };
  const auto is_shared = [&](const pb::Shared& shared) {
    return shared.group() == own.schema() && shared.name() == own.definition().name();
  };
  if (std::ranges::none_of(state.tables(), is_namesake) &&
      std::ranges::none_of(state.access().shared(), is_shared))
    return {};
  return Fail(code::kNameTaken, std::format("table {} has just been made through another gateway",
                                            table.schema().name()));
}

// The purge must follow the withdrawn into the files that are given up.
void NoteLossOfFiles(pb::State& state, const pb::Table& table) {
  if (cluster::AwaitsPurge(table)) state.set_erasure_version(state.version() + 1);
}

// Names are looked up before a backend can wait for anything, so the writer waits instead.
void AwaitOtherGateways(net::Network& network, const pb::State& state, const std::string& own) {
  pb::RefreshGatewayRequest request;
  request.mutable_awaited();
  const auto open = std::make_shared<std::latch>(state.gateways_size());
  for (const pb::Node& gateway : state.gateways()) {
    if (gateway.address() == own) {
      open->count_down();
      continue;
    }
    network.Send<pb::Done>({gateway.address(), net::Role::kGateway}, request, {}, kRefreshTimeout,
                           [open](const auto&) { open->count_down(); });
  }
  open->wait();
}

}  // namespace

Drafts::~Drafts() {
  if (!proposed_) return;
  for (const pb::DerivedEdit& edit : proposed_->edits()) options_.unsettled.Remove(edit.table());
}

Result<pb::DeriveReply> Drafts::Serve(const pb::DeriveRequest& request) {
  SC_TRY(RollBackTo(request.last_step()));
  const bool goes_on = request.has_rows() || request.has_finish();
  if (!goes_on) writing_.reset();
  if (goes_on && (!writing_ || writing_->step.number != request.step()))
    return Fail(code::kUnsupported, "a statement can't write to two tables on the nodes at once");
  pb::DeriveReply reply;
  switch (request.kind_case()) {
    case pb::DeriveRequest::kCreate:
      reply.set_table(SC_TRY(Create(request)));
      break;
    case pb::DeriveRequest::kTruncate:
      SC_TRY(Truncate(request));
      *reply.mutable_schema() = steps_.back().table.schema();
      break;
    case pb::DeriveRequest::kOpen:
      SC_TRY(Open(request));
      *reply.mutable_schema() = writing_->step.table.schema();
      break;
    case pb::DeriveRequest::kRows:
      SC_TRY(writing_->rows->Add(request.rows()));
      break;
    case pb::DeriveRequest::kFinish:
      SC_TRY(Finish(request.finish()));
      break;
    case pb::DeriveRequest::kCommit:
      SC_TRY(Commit(request.commit()));
      break;
    default:
      return Fail(code::kProtocol, "the coordinator doesn't know the request");
  }
  return reply;
}

Status Drafts::RollBackTo(std::uint64_t step) {
  while (!steps_.empty() && steps_.back().number > step) steps_.pop_back();
  if (step == (steps_.empty() ? 0 : steps_.back().number)) return {};
  return Fail(code::kUnavailable, "the coordinator has lost the transaction's tables",
              "Run the transaction again.");
}

Result<cluster::Change*> Drafts::Change() {
  if (!change_) {
    change_ = SC_TRY(cluster::Change::Begin(
        options_.cluster,
        {.purpose = "saving of an analyst's table", .patience = kPatience, .is_minor = true}));
  }
  return change_.get();
}

Result<const pb::Table*> Drafts::Lock(std::uint32_t table) {
  SC_TRY(Change());
  for (const auto deadline = Clock::now() + kLockPatience; !locks_.contains(table);) {
    auto lock = cluster::Change::Begin(options_.cluster, {.purpose = "writing of an analyst",
                                                          .table = TableId{table},
                                                          .lock = pb::TABLE_LOCK_APPEND,
                                                          .lock_patience = kLookForCancel,
                                                          .patience = kPatience});
    if (lock) {
      locks_[table] = *std::move(lock);
    } else if (!lock.error().Is(code::kConflict)) {
      return std::unexpected(lock.error());
    } else if (options_.is_cancelled()) {
      return Fail(code::kCancelled, "the statement was cancelled");
    } else if (Clock::now() > deadline) {
      return Fail(kDeadlock, "another transaction has been writing to the table for a minute",
                  "Run the transaction again once that has ended.");
    }
  }
  const pb::Table* locked = Find(locks_[table]->base()->state, table);
  if (locked == nullptr || !locked->has_derived()) return Dropped();
  return locked;
}

Result<Drafts::Step> Drafts::NextStep(const pb::DeriveRequest& request) {
  const Steps last = LastSteps(request.last_step());
  Step step;
  if (last.contains(request.table())) {
    step = *last.at(request.table());
  } else {
    step.table = *SC_TRY(Lock(request.table()));
  }
  step.number = request.step();
  return step;
}

Drafts::Steps Drafts::LastSteps(std::uint64_t step) const {
  Steps last;
  for (const Step& one : steps_) {
    if (one.number <= step) last[one.table.id()] = &one;
  }
  return last;
}

Result<std::uint32_t> Drafts::Create(const pb::DeriveRequest& request) {
  const cluster::SnapshotPtr latest = SC_TRY(options_.cluster.Published());
  const pb::State& state = latest->state;
  const pb::Derived& given = request.create().derived();
  const std::string owner = TokenOf(state.access(), request.create().owner());
  if (owner.empty()) return Fail(code::kDenied, request.create().owner() + " has been removed");
  pb::Table table;
  while (table.id() == 0 || Find(state, table.id()) != nullptr)
    table.set_id(cluster::kFirstDerivedId + (RandomId() % cluster::kDerivedIds));
  table.set_uid(RandomId());
  *table.mutable_schema() = request.create().schema();
  pb::Derived& derived = *table.mutable_derived() = given;
  derived.set_owner(owner);
  derived.set_stamp(RandomId());
  derived.clear_sources();
  SC_TRY(AddSources(state, given.sources(), derived));
  Stamp(*derived.mutable_made());
  cluster::SetDefinition(table, given.definition());
  cluster::MakeEmpty(state, table, 0);
  SC_TRY(cluster::CheckQuota(state, table));
  steps_.push_back(
      {.number = request.step(), .table = table, .is_new = true, .has_only_own_files = true});
  return table.id();
}

Status Drafts::Truncate(const pb::DeriveRequest& request) {
  Step step = SC_TRY(NextStep(request));
  cluster::MakeEmpty(SC_TRY(options_.cluster.Published())->state, step.table, 0);
  step.table.mutable_derived()->clear_sources();
  step.has_only_own_files = true;
  step.added.clear();
  step.barred.reset();
  steps_.push_back(std::move(step));
  return {};
}

Result<Drafts::Barred> Drafts::BarredFrom(const pb::State& state, const pb::Table& table) const {
  cluster::Files files(options_.cluster.network(), state.nodes());
  const auto ids = std::make_shared<EntitySet>();
  for (const pb::Table* facts : cluster::GovernorsOf(state, table)) {
    SC_TRY(cluster::ForEachDelta(files, cluster::SoleShard(*facts, pb::SHARD_KIND_WITHDRAWN),
                                 [&](const pb::File&, pb::DictionaryDelta& list) {
                                   for (const pb::ColumnDelta& column : list.columns())
                                     ids->insert(column.values().begin(), column.values().end());
                                   return Status();
                                 }));
  }
  return Barred{.lists = ListsOf(state, table), .ids = ids};
}

Status Drafts::Open(const pb::DeriveRequest& request) {
  Step step = SC_TRY(NextStep(request));
  const cluster::SnapshotPtr latest = SC_TRY(options_.cluster.Published());
  const pb::State& state = latest->state;
  if (cluster::RowsOf(step.table) == 0) {  // So it can be sliced anew.
    cluster::MakeEmpty(state, step.table, 0);
    step.has_only_own_files = true;
  }
  SC_TRY(AddSources(state, request.open().sources(), *step.table.mutable_derived()));
  const Barred barred = SC_TRY(BarredFrom(state, step.table));
  if (!step.barred) step.barred = barred;
  cluster::Files files(options_.cluster.network(), state.nodes());
  const std::uint64_t room = cluster::RoomFor(state, step.table);
  auto rows = SC_TRY(RowSpool::Open(options_.folder, files, step.table, barred.ids, room));
  writing_ = {.step = std::move(step), .rows = std::move(rows)};
  return {};
}

Status Drafts::Finish(const pb::DeriveRequest::Finish& finish) {
  auto [step, rows] = *std::exchange(writing_, std::nullopt);
  pb::Table& table = step.table;
  if (rows->rows() != 0) {
    const cluster::Change& change = *SC_TRY(Change());
    const cluster::SnapshotPtr latest = SC_TRY(options_.cluster.Published());
    const pb::State& state = latest->state;
    if (cluster::RowsOf(table) == 0) cluster::MakeEmpty(state, table, rows->rows());
    *table.mutable_schema()->mutable_measures() = finish.schema().measures();
    rows->Estimate(*table.mutable_layout());
    const std::vector<pb::Shard> added =
        SC_TRY(rows->Build(options_.cluster.network(), change.id(), state.nodes(), table, [&] {
          return options_.is_cancelled() ? Fail(code::kCancelled, "the statement was cancelled")
                                         : Status();
        }));
    cluster::AppendFiles(table, added);
    std::ranges::copy(added, std::back_inserter(step.added));
    table.set_batches(table.batches() + 1);
    SC_TRY(cluster::CheckQuota(state, table));
  }
  Stamp(*table.mutable_derived()->mutable_last_write() = finish.write());
  steps_.push_back(std::move(step));
  return {};
}

// Those who were withdrawn after its rows were read or checked.
Status Drafts::MarkLatecomers(const Step& step, pb::State& state) const {
  pb::Table& table = *cluster::FindTable(state, TableId{step.table.id()});
  if (!step.barred || step.barred->lists == ListsOf(state, table)) return {};
  const Barred now = SC_TRY(BarredFrom(state, table));
  std::vector<std::int64_t> ids;
  std::ranges::copy_if(*now.ids, std::back_inserter(ids),
                       [&](std::int64_t id) { return !step.barred->ids->contains(id); });
  cluster::MarkEntities(state, table, ids);
  return {};
}

bool Drafts::HasLaterRows(const Step& step, const pb::Table* shown, const pb::State& state) const {
  const auto lock = locks_.find(step.table.id());
  return lock != locks_.end() && lock->second->base()->state.version() > state.version() &&
         (shown == nullptr || shown->derived().stamp() != step.table.derived().stamp());
}

Result<pb::State> Drafts::Show(pb::State state, std::uint64_t step) const {
  if (!std::ranges::contains(steps_, step, &Step::number))
    return Fail(code::kUnavailable, "the coordinator has lost the transaction's tables");
  for (const auto& [id, last] : LastSteps(step)) {
    pb::Table* table = cluster::FindTable(state, TableId{id});
    if (table == nullptr) *(table = state.add_tables()) = last->table;
    const pb::Table pinned = std::exchange(*table, last->table);
    if (HasLaterRows(*last, &pinned, state) && IsAppendedTo(pinned, *table))
      KeepOnlyRuns(pinned, last->added, *table);
    cluster::SetDefinition(*table, pinned.derived().definition());
    cluster::MarkEntities(state, *table, pinned.erasing().rows().entities());
    SC_TRY(MarkLatecomers(*last, state));
    table->mutable_derived()->set_stamp(pinned.derived().stamp());
  }
  return state;
}

std::map<std::uint32_t, std::uint64_t> Drafts::LaterRows(const pb::State& state,
                                                         std::uint64_t step) const {
  std::map<std::uint32_t, std::uint64_t> versions;
  for (const auto& [id, last] : LastSteps(step)) {
    const pb::Table* shown = Find(state, id);
    if (HasLaterRows(*last, shown, state) &&
        (shown == nullptr || !IsAppendedTo(*shown, last->table)))
      versions[id] = locks_.at(id)->base()->state.version();
  }
  return versions;
}

// Drops and renames take no lock, so whichever commits later must notice the other.
Status Drafts::CheckAssumptions(const pb::DeriveRequest::Commit& commit,
                                const pb::State& state) const {
  const Steps steps = LastSteps(UINT64_MAX);
  for (const pb::DerivedEdit& edit : commit.edits()) {
    if (steps.contains(edit.table()) && steps.at(edit.table())->is_new) continue;
    const pb::Table* table = Find(state, edit.table());
    if (table == nullptr) {
      return Fail(code::kConflict,
                  "a table has just been dropped or changed through another gateway",
                  "Run the transaction again.");
    }
    if (table->derived().definition().stamp() != edit.old_definition() ||
        (edit.copied_rows() != 0 && edit.copied_rows() != table->derived().stamp()))
      return Conflict(*table);
  }
  for (const auto& [id, step] : steps) {
    const pb::Table* table = Find(state, id);
    if (table != nullptr && table->schema().name() != step->table.schema().name())
      return Conflict(step->table);
  }
  return {};
}

Result<cluster::Effect> Drafts::Apply(const pb::DeriveRequest::Commit& commit,
                                      pb::State& state) const {
  Steps steps = LastSteps(UINT64_MAX);
  std::set<std::uint32_t> changed;
  SC_TRY(CheckAssumptions(commit, state));
  for (const pb::DerivedEdit& edit : commit.edits() | std::views::filter(IsDrop)) {
    const pb::Table* table = Find(state, edit.table());
    steps.erase(edit.table());
    if (table == nullptr) continue;
    NoteLossOfFiles(state, *table);
    erase_if(*state.mutable_tables(), [&](const auto& one) { return one.id() == edit.table(); });
    changed.insert(edit.table());
  }
  for (const auto& [id, step] : steps) {
    pb::Table* table = cluster::FindTable(state, TableId{id});
    if (table != nullptr && step->is_new) return Conflict(*table);
    if (table == nullptr && !step->is_new) return Dropped();
    if (table == nullptr) *(table = state.add_tables()) = step->table;
    // Compaction, repair, withdrawals and renames need no lock.
    pb::Table written = step->table;
    cluster::SetDefinition(written, table->derived().definition());
    if (step->has_only_own_files) {
      NoteLossOfFiles(state, *table);
    } else {
      cluster::AppendFiles(*table, step->added);
      *written.mutable_shards() = table->shards();
      written.clear_erasing();
      if (table->has_erasing()) *written.mutable_erasing() = table->erasing();
    }
    written.mutable_derived()->set_stamp(RandomId());
    *table = std::move(written);
    SC_TRY(MarkLatecomers(*step, state));
    changed.insert(id);
  }
  for (const pb::DerivedEdit& edit : commit.edits() | std::views::filter(std::not_fn(IsDrop))) {
    pb::Table* table = cluster::FindTable(state, TableId{edit.table()});
    if (table == nullptr) return Dropped();
    cluster::SetDefinition(*table, WithTokens(edit.definition(), state.access()));
    changed.insert(edit.table());
  }
  for (pb::Table& table : *state.mutable_tables()) {
    if (!changed.contains(table.id())) continue;
    table.clear_first_epoch();  // So that no later restore replaces it.
    SC_TRY(CheckNameIsOwn(state, table));
    if (steps.contains(table.id()) && !steps.at(table.id())->added.empty())
      SC_TRY(cluster::CheckQuota(state, table));
  }
  return changed.empty() ? cluster::Effect::kNone : cluster::Effect::kNewLayout;
}

// Its own change commits, since that is the older, and knows if the catalog has gone back since.
Result<cluster::SnapshotPtr> Drafts::CommitWith(cluster::Change& other,
                                                const cluster::Mutation& mutation) {
  if (!proposed_ || committed_) return other.Commit(mutation);
  cluster::Change& change = *SC_TRY(Change());
  if (&other != &change) change.Require(other);
  for (const auto& lock : locks_ | std::views::values) change.Require(*lock);
  committed_ = SC_TRY(change.Commit([&](pb::State& state) -> Result<cluster::Effect> {
    const cluster::Effect own = SC_TRY(Apply(*proposed_, state));
    const cluster::Effect others = SC_TRY(mutation(state));
    for (const pb::DerivedEdit& edit : proposed_->edits()) {
      const pb::Table* table = Find(state, edit.table());
      if (table == nullptr) continue;
      const cluster::SectionPtr saved =
          SC_TRY(options_.sections.Of(state, table->derived().owner()));
      SC_TRY(cluster::CheckHasPlace(state, *saved, *table));
    }
    return std::max(own, others);
  }));
  locks_.clear();
  return committed_;
}

Status Drafts::Commit(const pb::DeriveRequest::Commit& commit) {
  if (!proposed_) {
    proposed_ = commit;
    for (const pb::DerivedEdit& edit : commit.edits()) options_.unsettled.Add(edit.table());
    return {};
  }
  if (!committed_)
    SC_TRY(CommitWith(*SC_TRY(Change()), [](pb::State&) { return cluster::Effect::kNone; }));
  if (has_proposed_edits())
    AwaitOtherGateways(options_.cluster.network(), committed_->state, options_.gateway);
  return {};
}

}  // namespace shellcube::gateway
