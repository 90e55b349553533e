#include "node/storage/storage_service.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <algorithm>

#include "base/file_digest.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "cluster/derived/ids.h"
#include "cluster/transfer/files.h"
#include "node/storage/reach_service.h"
#include "proto/hurry.pb.h"

namespace shellcube::node {
namespace {

using namespace std::chrono_literals;
using net::Role;

// Enough to keep a few disks busy.
constexpr std::size_t kReadThreads = 8;
constexpr std::size_t kWriteThreads = 24;  // They mostly wait for fsync.
// Few, since each copy or build holds whole files in memory.
constexpr std::size_t kCopyThreads = 4;
constexpr std::size_t kBuildsAtOnce = 4;

// For each build, to encrypt the files that it sends.
constexpr std::size_t kMaxSendingThreads = 4;
// Each stream of last copies gets this part of a core, whatever else the budget is spent on.
constexpr double kRescueShare = 1.0 / 4;
constexpr std::chrono::seconds kVerdictLasts{10};  // The controller repeats it every one to three.

Result<pb::BuildResponse> RunLogged(std::string_view doing, const auto& run, BuildJob& job) {
  const int shards = job.request().tasks_size();
  spdlog::info("began {} {} shards, with {:.1f}% of the cores", doing, shards,
               100 * BackgroundShare());
  const spdlog::stopwatch stopwatch;
  Result<pb::BuildResponse> response = run(job);
  spdlog::info("ended {} {} shards after {:.1f} s, with {:.1f}% of the cores{}", doing, shards,
               stopwatch, 100 * BackgroundShare(), response ? "" : ": " + response.error().cause);
  return response;
}

pb::BudgetGrant GrantAfter(std::chrono::nanoseconds work) {
  pb::BudgetGrant grant;
  grant.set_rest_us(ChargeBackground(work) / std::chrono::microseconds(1));
  grant.set_share(BackgroundShare());
  return grant;
}

// How long a copy waits before it moves more. `file` lists its live holders.
std::chrono::microseconds RestAfterPart(const pb::File& file, bool is_rescue, std::size_t bytes) {
  const std::chrono::nanoseconds work = WorkOfMoving(bytes);
  const std::chrono::nanoseconds rest =
      file.holders_size() < cluster::kCopies ? ChargeAhead(work) : ChargeBackground(work);
  return std::chrono::ceil<std::chrono::microseconds>(
      is_rescue ? std::min(rest, RestAfter(work, kRescueShare)) : rest);
}

std::vector<Role> Readers() {
  return {Role::kAdmin, Role::kController, Role::kNode, Role::kGateway};
}
// A gateway stores what analysts save or share, and the states that name it.
std::vector<Role> Committers() { return Readers(); }
std::vector<Role> Directors() { return {Role::kAdmin, Role::kController}; }
std::vector<Role> BuildDirectors() { return {Role::kAdmin, Role::kController, Role::kGateway}; }

Status CheckMayWrite(const net::Call& call, const pb::ShardKey& shard) {
  if (call.role() != Role::kGateway || shard.kind() == pb::SHARD_KIND_STATE ||
      shard.kind() == pb::SHARD_KIND_SHARED || cluster::IsDerivedId(shard.table()))
    return {};
  return Fail(code::kDenied, "the role gateway may not send a fact table's files");
}

store::FileName NameOf(const auto& request, std::uint64_t bytes) {
  return {.shard = store::ShardName::Of(request.shard()),
          .digest = DigestOf(request.file()),
          .bytes = bytes,
          .change = request.change()};
}

}  // namespace

StorageService::StorageService(net::Network& network, store::Store& store, StorageOptions options)
    : network_(network),
      store_(store),
      options_(std::move(options)),
      relay_(network, options_.memory_bytes / 8),
      states_(network, store, options_.id, options_.published, options_.memory_bytes / 4),
      gate_(options_.threads, options_.memory_bytes / 2),
      staging_(store, options_.memory_bytes / 4, cube::BuildMemory(gate_.most_bytes()),
               options_.threads),
      resources_{.node = options_.name,
                 .store = store,
                 .writes = writes_,
                 .staging = staging_,
                 .gate = gate_,
                 .threads = options_.threads},
      lists_("list", kReadThreads, Priority::kNormal),
      reads_("read", kReadThreads, Priority::kNormal),
      commits_("commit", kReadThreads, Priority::kNormal),
      writes_("write", kWriteThreads, Priority::kBackground),
      stages_("stage", 1, Priority::kBackground, options_.memory_bytes / 8),
      copies_("copy", kCopyThreads, Priority::kBackground),
      builds_("build", kBuildsAtOnce, Priority::kNormal) {
  network_.Handle<pb::NodeStatusRequest>(
      Readers(), [this](const pb::NodeStatusRequest& request, const auto& call) {
        if (request.has_is_slow() && call->role() == Role::kController) {
          slow_until_ = std::chrono::steady_clock::now() + (request.is_slow() ? kVerdictLasts : 0s);
          trial_limit_ = std::chrono::microseconds(request.cpu_trial_limit_us());
        }
        call->Respond(Describe());
      });
  ServeReach(network_, Readers());
  ServeFiles();
  ServeBuilds();
}

pb::NodeStatus StorageService::Describe() const {
  pb::NodeStatus status = store_.Describe();
  status.set_name(options_.name);
  status.set_state(options_.caught_up() ? pb::NodeStatus::UP : pb::NodeStatus::CATCHING_UP);
  status.set_staged_bytes(staging_.bytes());
  status.set_cores(CoreCount());
  status.set_build_pace(build_pace_);
  status.set_threads(options_.threads);
  status.set_build_bytes(gate_.most_bytes());
  options_.describe_cpu(status);
  status.set_is_slow(is_slow());
  return status;
}

void StorageService::ServeFiles() {
  reads_.Serve<pb::GetFileRequest>(network_, Readers(), [this](const auto& request, auto&) {
    const Result<Bytes> bytes = store_.Read(DigestOf(request.file()));
    const std::optional<Bytes> moved = states_.Read(DigestOf(request.file()));
    return moved ? *moved : bytes;
  });
  reads_.Serve<pb::GetPartRequest>(
      network_, {Role::kNode, Role::kAdmin},
      [this](const auto& request, auto&) { return ReadPart(request); });
  lists_.Serve<pb::InventoryRequest>(network_, Committers(), [this](const auto& request, auto&) {
    Result<pb::Inventory> inventory = store_.List(request);
    states_.List(request, *inventory);
    return inventory;
  });
  network_.Handle<pb::PutFileRequest>(Committers(), [this](auto request, auto call) {
    const bool is_state = request.shard().kind() == pb::SHARD_KIND_STATE;
    if (const Status allowed = CheckMayWrite(*call, request.shard()); !allowed)
      return call->Fail(allowed.error());
    (is_state ? commits_ : writes_)
        .Answer(std::move(request), std::move(call),
                [this](const auto& put, auto& sent) { return Put(put, sent.attachment()); });
  });
  writes_.Serve<pb::CleanRequest>(network_, Directors(), [this](const auto& request, auto&) {
    if (!options_.may_clean(request.root_incarnation())) {
      return Result<pb::CleanResponse>(
          Fail(code::kUnavailable, "another history may need the files"));
    }
    options_.on_clean(request.erasure_version());
    pb::CleanResponse response = store_.Clean(request);
    if (!states_.Clean(request)) response.set_complete(false);
    if (!staging_.Clean(request)) response.set_complete(false);
    return Result<pb::CleanResponse>(response);
  });
  copies_.Serve<pb::CopyFileRequest>(
      network_, BuildDirectors(), [this](const auto& request, auto& call) {
        return CheckMayWrite(call, request.shard()).and_then([&] { return Copy(request); });
      });
}

void StorageService::ServeBuilds() {
  stages_.Serve<pb::StageChunksRequest>(
      network_, Committers(), [this](const auto& request, auto& call) -> Result<pb::BudgetGrant> {
        for (const auto& chunk : request.chunks()) SC_TRY(CheckMayWrite(call, chunk.shard()));
        SC_TRY(staging_.Add(request, call.attachment()));
        return GrantAfter(WorkOfMoving(call.attachment().view.size()));
      });
  stages_.Serve<pb::UnstageRequest>(network_, BuildDirectors(), [this](const auto& request, auto&) {
    staging_.Drop(request.change());
    return Status();
  });
  network_.Handle<pb::BudgetRequest>(Directors(), [this](const auto& request, const auto& call) {
    call->Respond(GrantAfter(std::chrono::microseconds(request.spent_us() * options_.threads)));
  });
  network_.Handle<pb::HurryRequest>(BuildDirectors(), [](const auto&, const auto& call) {
    if (call->role() == Role::kAdmin) HurryBackground();
    call->Respond(pb::Done());
  });
  network_.Handle<pb::NotePaceRequest>(Directors(), [this](const auto& request, const auto& call) {
    build_pace_ = request.build_pace();
    call->Respond(pb::Done());
  });
  builds_.Serve<pb::BuildRequest>(
      network_, BuildDirectors(),
      [this](const auto& request, auto& call) { return Build(request, call); });
}

Status StorageService::Put(const pb::PutFileRequest& request, const Bytes& bytes) {
  const Digest digest = DigestOf(request.file());
  if (DigestOf(bytes.view) != digest) return Fail(code::kCorrupt, "a file arrived damaged");
  if (store::MayUseReserve(request.shard().kind()))
    return states_.Put(NameOf(request, bytes.view.size()), bytes);
  ChargeBackground(WorkOfMoving(bytes.view.size()));  // A late answer would call up a substitute.
  return store_.Put(request.change(), request.shard(), digest, bytes);
}

Status StorageService::Copy(const pb::CopyFileRequest& request) {
  const Digest digest = DigestOf(request.file());
  if (store_.Retag(request.change(), digest)) return {};
  const auto fetch = [&]() -> Status {
    cluster::Files files(network_, request.sources());
    const Bytes bytes = SC_TRY(files.GetGently(
        request.file(), std::bind_front(RestAfterPart, request.file(), request.is_rescue()),
        request.is_rescue()));
    return store_.Put(request.change(), request.shard(), digest, bytes);
  };
  if (request.change() != 0) return fetch();
  // A refill may be of any version. One that begins after a purge finds no node with purged facts.
  return store_.Expecting(NameOf(request, request.file().bytes()), UINT64_MAX, fetch);
}

Result<net::Reply<pb::FilePart>> StorageService::ReadPart(const pb::GetPartRequest& request) {
  net::Reply<pb::FilePart> part;
  part.attachment =
      SC_TRY(store_.ReadPart(DigestOf(request.file()), request.offset(), request.bytes()));
  part.message.set_rest_us(
      RestAfterPart(request.file(), request.is_rescue(), part.attachment.view.size()).count());
  return part;
}

Result<pb::BuildResponse> StorageService::Build(const pb::BuildRequest& request,
                                                const net::Call& call) {
  for (const pb::BuildTask& task : request.tasks()) {
    for (const pb::BuildTarget& target : task.targets()) SC_TRY(CheckMayWrite(call, target.key()));
  }
  for (const pb::BuildTarget& cube : request.plan().cubes())
    SC_TRY(CheckMayWrite(call, cube.key()));
  const auto all_of_kind = [&](pb::ShardKind kind) {
    return std::ranges::all_of(request.tasks(), [&](const pb::BuildTask& task) {
      return !task.targets().empty() && task.targets(0).key().kind() == kind;
    });
  };
  const bool is_compaction = request.plan().cubes().empty() && !request.keep_unchanged() &&
                             request.survey() == pb::BuildRequest::SURVEY_NONE &&
                             std::ranges::all_of(request.tasks(), [](const pb::BuildTask& task) {
                               return task.targets_size() == 1 && task.inputs_size() > 1;
                             });
  // These follow a load, when queries cost more for lagging cuboids, and nobody waits for them.
  const bool is_gentle =
      call.role() == Role::kController &&
      (is_compaction || request.has_first_new_cuboid() || all_of_kind(pb::SHARD_KIND_CUBE));
  const PacedThread paced(is_gentle ? 2 : 1);
  // Its threads inherit this one's low priority, so encrypting files doesn't hold up queries.
  const auto network = SC_TRY(
      network_.CreateSibling(static_cast<int>(std::min(options_.threads, kMaxSendingThreads))));
  BuildJob job(resources_, *network, request, call.cancelled());
  if (all_of_kind(pb::SHARD_KIND_SLICE)) {
    if (request.has_first_new_cuboid()) return RunLogged("feeding cuboids from", ScanSlices, job);
    if (request.survey() != pb::BuildRequest::SURVEY_NONE) return ScanSlices(job);
    return RunLogged("building", BuildSlices, job);
  }
  if (all_of_kind(pb::SHARD_KIND_CUBE)) {
    return RunLogged(request.plan().has_pool() ? "merging a district's cells of" : "merging",
                     BuildCubeFragments, job);
  }
  return Fail(code::kInvalid, "one build must be of slices only, or of cube fragments only");
}

}  // namespace shellcube::node
