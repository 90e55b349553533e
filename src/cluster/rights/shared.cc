#include "cluster/rights/shared.h"

#include <format>
#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "base/random_id.h"
#include "base/test_point.h"
#include "cluster/commit/arrivals.h"
#include "cluster/placement/placement.h"
#include "cluster/rights/shared_ids.h"
#include "cluster/rights/shared_room.h"
#include "cluster/rights/shared_views.h"
#include "cluster/rights/typed_ids.h"
#include "cluster/runtime/config.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

constexpr std::size_t kPartsAtOnce = 4;

constexpr std::string_view kSetAside = " (set aside)";

// Takes out any namesake, if the author may.
Status MakeWay(pb::Access& access, const pb::Shared& shared) {
  const bool is_administrator = shared.author() == kAdministrator;
  const pb::Group* group = FindNamed(access.groups(), shared.group());
  if (group == nullptr ||
      (!is_administrator && !std::ranges::contains(group->members(), shared.author()))) {
    return Fail(code::kDenied, std::format("you are in no group \"{}\"", shared.group()),
                "An operator adds members with `shellcube group join`.");
  }
  auto& all = *access.mutable_shared();
  const auto old = std::ranges::find(all, SharedSubject(shared), SharedSubject);
  if (old != all.end()) {
    if (old->author() != shared.author() && !is_administrator &&
        std::ranges::contains(group->members(), old->author())) {
      return Fail(code::kDenied, std::format("{} is {}'s", SharedSubject(shared), old->author()),
                  "Only its author or the administrator can replace it or take it back.");
    }
    all.erase(old);
  }
  return {};
}

void RecordSources(pb::Shared& view, const pb::State& state) {
  pb::ViewSources sources = SourcesOf(view, state);
  *view.mutable_sources() = std::move(sources);
}

// The backend has given its columns' keys.
Status NameTables(pb::Shared& view, const pb::State& state) {
  for (pb::ViewSource& source : *view.mutable_sources()->mutable_sources()) {
    if (!source.group().empty()) continue;
    const pb::Table* table = FindTable(state, source.name());
    if (table == nullptr)
      return Fail(code::kNotFound, std::format("table '{}' has been dropped", source.name()));
    source.set_table_uid(table->uid());
  }
  RecordSources(view, state);
  return {};
}

Status BindTypedIds(net::Network& network, pb::Shared& view, const pb::State& state) {
  for (pb::TypedIds& typed : *view.mutable_typed_ids())
    BindEntities(*typed.mutable_column(), state);
  const Withdrawn withdrawn(network, state, Withdrawn::For::kNewShare);
  if (SC_TRY(ForgetTypedIds(view, withdrawn)) != ViewFate::kMustGo) return {};
  return Fail(code::kInvalid, "the view's text has the id of somebody who has been withdrawn",
              "Take it out. Or share the ids as a table, which withdrawals reach.");
}

Result<WholeNumbers> NumbersIn(net::Network& network, const pb::State& state,
                               const pb::Shared& shared) {
  WholeNumbers numbers;
  SharedParts parts(network, state);
  for (const std::size_t part : std::views::iota(0UZ, parts.Digests(shared).size()))
    numbers.Add(*SC_TRY(parts.Read(shared, part)));
  return numbers;
}

bool IsUnreviewed(const pb::Shared& shared, const pb::State& state) {
  if (shared.has_ids()) return !CheckIdsAreComplete(shared, state);
  return shared.query().empty() && shared.set_aside().empty();
}

bool LacksSources(const pb::Shared& shared) {
  return !shared.query().empty() && !shared.has_sources();
}

bool IdsAwaitReview(const pb::State& state) {
  const auto is_unreviewed = [&](const pb::Shared& shared) { return IsUnreviewed(shared, state); };
  return std::ranges::any_of(state.access().shared(), is_unreviewed) && HasEntities(state);
}

bool IsUnbound(const pb::Shared& shared, const pb::State& state) {
  return std::ranges::any_of(shared.ids().columns(),
                             [&](pb::IdColumn column) { return BindEntities(column, state); });
}

bool AwaitsReview(const pb::State& state) {
  const auto is_unbound = [&](const pb::Shared& shared) { return IsUnbound(shared, state); };
  return IdsAwaitReview(state) || std::ranges::any_of(state.access().shared(), is_unbound) ||
         std::ranges::any_of(state.access().shared(), LacksSources);
}

// Even if no shared table has the withdrawn now, an earlier copy of one may.
void NoteWithdrawal(pb::State& state) {
  state.mutable_access()->set_withdrawal_serial(state.access().serial());
}

bool HasAnybodyLeft(const pb::State& state) {
  const auto has_list = [](const pb::Table& table) {
    const pb::Shard* list = FindShard(table, pb::SHARD_KIND_WITHDRAWN, 0);
    return list != nullptr && !list->files().empty();
  };
  return std::ranges::any_of(state.tables(), has_list) ||
         std::ranges::any_of(state.dropped_tables(), [](const pb::ErasureRecord& dropped) {
           return !dropped.withdrawn().empty() || dropped.is_partial();
         });
}

}  // namespace

void NoteDeletion(pb::State& state) {
  NoteEditOfAccess(state);
  NoteWithdrawal(state);
  state.set_erasure_version(state.version() + 1);
}

Result<std::uint64_t> Sharing::Take(Cluster& cluster, const pb::SharingRequest& request,
                                    const std::function<bool()>& is_cancelled,
                                    const NameCheck& check_name) {
  Sharing own = std::exchange(*this, {});
  if (request.part() == 0) {
    own = {};
    own.arrival_ = std::make_shared<Arrival>(request.called_ms());
    // The other parts may take long. If the catalog is down, the commit will say so.
    if (request.has_more()) std::ignore = own.arrival_->Reach(cluster);
  } else {
    HoldPoint("share.later_part");
  }
  if (request.part() != own.parts_.size())
    return Fail(code::kProtocol, "a shared table lacks a part");
  own.parts_.push_back(PackPart(request.rows(), RandomId()));
  own.plain_bytes_ += PlainBytes(own.parts_.back());
  own.numbers_.Add(request.rows());
  if (!request.has_more()) return own.Commit(cluster, request, is_cancelled, check_name);
  pb::Shared so_far = request.shared();
  so_far.set_plain_bytes(own.plain_bytes_);
  SC_TRY(CheckRoomInFiles({}, so_far));
  *this = std::move(own);
  return 0;
}

Result<std::uint64_t> Sharing::Commit(Cluster& cluster, const pb::SharingRequest& request,
                                      const std::function<bool()>& is_cancelled,
                                      const NameCheck& check_name) const {
  if (!request.unshare() && request.shared().name().ends_with(kSetAside)) {
    return Fail(code::kInvalid, std::format("no shared name can end in \"{}\"", kSetAside),
                "Rename it.");
  }
  bool was_shared = false;
  const auto edit = [&, token = RandomId()](pb::Access& access, pb::State& state,
                                            std::uint64_t change) -> Status {
    // By now it has queued, so any call that follows a later cancellation is known to be later.
    if (is_cancelled()) return Fail(code::kCancelled, "the call was cancelled");
    pb::Shared shared = request.shared();
    shared.set_token(token);
    if (!shared.query().empty()) SC_TRY(NameTables(shared, state));
    const auto old = std::ranges::find(access.shared(), SharedSubject(shared), SharedSubject);
    was_shared = old != access.shared().end();
    if (was_shared && MayKeepWithdrawn(*old, state)) {
      NoteDeletion(state);
      access.set_withdrawal_serial(state.access().withdrawal_serial());  // It replaces the state's.
    }
    SC_TRY(MakeWay(access, shared));
    if (request.unshare()) return {};
    SC_TRY(check_name(state, shared));
    SC_TRY(shared.query().empty() ? Store(cluster.network(), change, state, shared)
                                  : BindTypedIds(cluster.network(), shared, state));
    SC_TRY(CheckRoomInState(access, shared));
    *access.add_shared() = std::move(shared);
    return {};
  };
  const ChangeOptions options{
      .topics = {{.name = "shared/" + SharedSubject(request.shared())},
                 NameTopic(GroupSubject(request.shared().group()), Order::kAny),
                 NameTopic(UserSubject(request.shared().author()), Order::kAny)},
      .arrival = arrival_};
  const SnapshotPtr edited = SC_TRY(EditAccessAndFiles(cluster, edit, options));
  // Only now, since its note must first stop any cancelled share that is still on its way.
  if (request.unshare() && !was_shared)
    return Fail(code::kNotFound, std::format("there is no {}", SharedSubject(request.shared())));
  return edited->state.access().serial();
}

Status Sharing::Store(net::Network& network, std::uint64_t change, pb::State& state,
                      pb::Shared& shared) const {
  if (shared.has_ids() || HasEntities(state)) {
    pb::SharedIds ids = SC_TRY(ResolveIds(shared, numbers_, state));
    *shared.mutable_ids() = std::move(ids);
  }
  const RowFilter filter =
      SC_TRY(RowFilter::Of(shared, Withdrawn(network, state, Withdrawn::For::kNewShare)));
  const auto left_of = [&](const std::string& part) -> Result<std::string> {
    return SC_TRY(filter.Apply(part)).value_or(part);
  };
  if (parts_.size() == 1) {
    shared.set_rows(SC_TRY(left_of(parts_.front())));
    // Some of that room is kept for views, small lists, and the records of large tables.
    if (SuitsState(state.access(), shared)) return {};
    shared.clear_rows();
  }
  shared.set_plain_bytes(plain_bytes_);
  SC_TRY(CheckRoomInFiles(state.access(), shared));
  const auto is_taken = [&](const pb::Shard& other) { return other.key().id() == shared.shard(); };
  while (shared.shard() == 0 || std::ranges::any_of(state.shared_rows(), is_taken))
    shared.set_shard(static_cast<std::uint32_t>(RandomId()));
  pb::State placed = state;
  pb::Shard& shard = *placed.add_shared_rows();
  shard.mutable_key()->set_kind(pb::SHARD_KIND_SHARED);
  shard.mutable_key()->set_id(shared.shard());
  AssignHomes(placed);
  std::vector<pb::File> stored(parts_.size());
  Files files(network, state.nodes());
  SC_TRY(ParallelFor(stored.size(), kPartsAtOnce, [&](std::size_t part) -> Status {
    stored[part] = SC_TRY(files.Put(change, shard, Bytes::Own(SC_TRY(left_of(parts_[part])))));
    return {};
  }));
  shard.mutable_files()->Assign(stored.begin(), stored.end());
  *state.add_shared_rows() = std::move(shard);
  return {};
}

std::string SetAsideName(const std::string& name) {
  return name.size() + kSetAside.size() <= schema::kMaxNameBytes
             ? std::format("{}{}", name, kSetAside)
             : std::format("{:016x}{}", Checksum(name), kSetAside);
}

std::vector<Error> SetAsideShares(const pb::Access& access) {
  std::vector<Error> all;
  for (const pb::Shared& shared : access.shared()) {
    if (shared.set_aside().empty()) continue;
    all.push_back(
        {.cause = std::format("{} is set aside, out of the reach of withdrawals: {}",
                              SharedSubject(shared), shared.set_aside()),
         .remedy = std::format("Have {} share it again or unshare it. Its rows are in \"{}\".",
                               shared.author(), SetAsideName(shared.name()))});
  }
  return all;
}

bool MayKeepWithdrawn(const pb::Shared& shared, const pb::State& state) {
  return !shared.marked_rows().empty() || (!shared.set_aside().empty() && HasAnybodyLeft(state));
}

bool HaveMarkedRows(const google::protobuf::RepeatedPtrField<pb::Shared>& tables) {
  return std::ranges::any_of(tables, &pb::Shared::marked_rows_size);
}

Status PurgeShared(Cluster& cluster, const ChangeOptions& options) {
  const auto change = SC_TRY(Change::Begin(cluster, options));
  const auto nobody_else = [](const pb::IdColumn&) { return Result<WithdrawalKeys>(); };
  const SnapshotPtr latest = SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
    bool has_changed = false;
    for (pb::Shared& shared : *state.mutable_access()->mutable_shared())
      has_changed |=
          SC_TRY(DeleteRows(cluster.network(), change->id(), state, shared, nobody_else));
    if (!has_changed) return Effect::kNone;
    NoteEditOfAccess(state);
    state.set_erasure_version(state.version() + 1);
    return Effect::kNewLayout;
  }));
  if (!HaveMarkedRows(latest->state.access().shared())) return {};
  return Fail(code::kDiskFull, "the disks have no room to write a shared table again",
              "Free some space, or take it back with shellcube.unshare.");
}

std::function<Result<WithdrawalKeys>(const pb::IdColumn&)> WhoLeaves(
    net::Network& network, const pb::State& state, const pb::TableSchema& table,
    std::span<const std::int64_t> keys, bool leave_every_table) {
  return [withdrawn = Withdrawn(network, state, Withdrawn::For::kEarlierShare), &table, keys,
          leave_every_table](const pb::IdColumn& column) -> Result<WithdrawalKeys> {
    const bool is_own = std::ranges::contains(column.tables(), table.name());
    if (!RefersTo(column, IdOf(table.entity()))) return {};
    if (leave_every_table) return WithdrawalKeys(keys.begin(), keys.end());
    if (!is_own) return {};
    return withdrawn(column);
  };
}

Status ForgetWithdrawn(net::Network& network, std::uint64_t change, pb::State& state,
                       const pb::TableSchema& table, std::span<const std::int64_t> keys,
                       bool leave_every_table) {
  if (AwaitsReview(state)) SC_TRY(ReviewShared(network, change, state));
  const auto gone = WhoLeaves(network, state, table, keys, leave_every_table);
  const Withdrawn withdrawn(network, state, Withdrawn::For::kEarlierShare);
  // A view keeps an id until it has left every table that it is compared with.
  bool has_deleted = SC_TRY(ForgetTypedIds(*state.mutable_access(), withdrawn));
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared())
    has_deleted |= SC_TRY(DeleteRows(network, change, state, shared, gone));
  has_deleted ? NoteDeletion(state) : NoteWithdrawal(state);
  return {};
}

Result<bool> ReviewShared(net::Network& network, std::uint64_t change, pb::State& state) {
  const bool awaits_review = AwaitsReview(state);
  const bool ids_await_review = IdsAwaitReview(state);
  BindSharedIds(state);
  const Withdrawn withdrawn(network, state, Withdrawn::For::kEarlierShare);
  bool has_deleted = SC_TRY(ForgetTypedIds(*state.mutable_access(), withdrawn));
  for (pb::Shared& shared : *state.mutable_access()->mutable_shared()) {
    if (LacksSources(shared)) RecordSources(shared, state);
    if (ids_await_review && IsUnreviewed(shared, state)) {
      const WholeNumbers numbers = SC_TRY(NumbersIn(network, state, shared));
      if (Result<pb::SharedIds> ids = ResolveIds(shared, numbers, state)) {
        *shared.mutable_ids() = *std::move(ids);
      } else {
        shared.clear_ids();
        shared.set_set_aside(ids.error().cause);
      }
    }
    has_deleted |= SC_TRY(DeleteRows(network, change, state, shared, withdrawn));
  }
  if (has_deleted) {
    NoteDeletion(state);
  } else if (awaits_review) {
    NoteEditOfAccess(state);
  }
  return has_deleted || awaits_review;
}

Result<std::vector<Error>> ReviewShared(Cluster& cluster) {
  constexpr std::chrono::seconds kPatience{5};
  const ChangeOptions options{
      .purpose = "review of shared tables", .patience = kPatience, .suits_standby = true};
  SnapshotPtr latest = SC_TRY(PublishedWithAccess(cluster));
  if (AwaitsReview(latest->state)) {
    const auto change = SC_TRY(Change::Begin(cluster, options));
    latest = SC_TRY(change->Commit([&](pb::State& state) -> Result<Effect> {
      return SC_TRY(ReviewShared(cluster.network(), change->id(), state)) ? Effect::kNewLayout
                                                                          : Effect::kNone;
    }));
  }
  return SetAsideShares(latest->state.access());
}

}  // namespace shellcube::cluster
