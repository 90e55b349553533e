#include "node/storage/storage_service.h"

#include <algorithm>

#include "base/file_digest.h"
#include "base/pace.h"
#include "base/parallel.h"
#include "cluster/transfer/files.h"
#include "node/storage/reach_service.h"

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
// How often a build looks for queries. It costs only a timer.
constexpr std::chrono::milliseconds kSampleInterval{20};
constexpr std::chrono::seconds kHurryLasts{3};     // A director repeats it every one or two.
constexpr std::chrono::seconds kVerdictLasts{10};  // The controller repeats it every one to three.

std::vector<Role> Writers() { return {Role::kAdmin, Role::kController, Role::kNode}; }
std::vector<Role> Readers() {
  return {Role::kAdmin, Role::kController, Role::kNode, Role::kGateway};
}
// A gateway stores the state in which an analyst has shared something.
std::vector<Role> Committers() { return Readers(); }
std::vector<Role> Directors() { return {Role::kAdmin, Role::kController}; }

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
      staging_(store, options_.memory_bytes / 4),
      gate_(options_.threads, options_.memory_bytes / 2),
      throttle_(options_.threads),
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
  status.set_has_queries(options_.has_queries());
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
      network_, {Role::kNode}, [this](const auto& request, auto&) { return ReadPart(request); });
  lists_.Serve<pb::InventoryRequest>(network_, Committers(), [this](const auto& request, auto&) {
    Result<pb::Inventory> inventory = store_.List(request);
    states_.List(request, *inventory);
    return inventory;
  });
  network_.Handle<pb::PutFileRequest>(Committers(), [this](auto request, auto call) {
    const bool is_state = request.shard().kind() == pb::SHARD_KIND_STATE;
    const bool is_shared = request.shard().kind() == pb::SHARD_KIND_SHARED;
    if (call->role() == Role::kGateway && !is_state && !is_shared) {
      return call->Fail(
          Fail(code::kDenied, "the role gateway may not send a table's files").error());
    }
    (is_state ? commits_ : writes_)
        .Answer(std::move(request), std::move(call),
                [this](const auto& put, auto& sent) { return Put(put, sent.attachment()); });
  });
  writes_.Serve<pb::CleanRequest>(network_, Directors(), [this](const auto& request, auto&) {
    if (options_.is_leaving(request.version())) {  // The takeover may need other files.
      return Result<pb::CleanResponse>(Fail(code::kUnavailable, "a recovery is under way"));
    }
    options_.on_clean(request.erasure_version());
    pb::CleanResponse response = store_.Clean(request);
    if (!states_.Clean(request)) response.set_complete(false);
    if (!staging_.Clean(request)) response.set_complete(false);
    return Result<pb::CleanResponse>(response);
  });
  copies_.Serve<pb::CopyFileRequest>(network_, Directors(),
                                     [this](const auto& request, auto&) { return Copy(request); });
}

void StorageService::ServeBuilds() {
  stages_.Serve<pb::StageChunksRequest>(
      network_, Writers(),
      [this](const auto& request, auto& call) { return staging_.Add(request, call.attachment()); });
  stages_.Serve<pb::UnstageRequest>(network_, Directors(), [this](const auto& request, auto&) {
    staging_.Drop(request.change());
    return Status();
  });
  network_.Handle<pb::HurryRequest>(Directors(), [this](const auto& request, const auto& call) {
    hurried_share_ = std::min(request.least_share(), 1.0);
    hurried_until_ = std::chrono::steady_clock::now() + kHurryLasts;
    call->Respond(pb::Done());
  });
  network_.Handle<pb::NotePaceRequest>(Directors(), [this](const auto& request, const auto& call) {
    build_pace_ = request.build_pace();
    call->Respond(pb::Done());
  });
  builds_.Serve<pb::BuildRequest>(network_, Directors(), [this](const auto& request, auto& call) {
    return Build(request, call);
  });
}

Status StorageService::Put(const pb::PutFileRequest& request, const Bytes& bytes) {
  const Digest digest = DigestOf(request.file());
  if (DigestOf(bytes.view) != digest) return Fail(code::kCorrupt, "a file arrived damaged");
  if (store::MayUseReserve(request.shard().kind()))
    return states_.Put(NameOf(request, bytes.view.size()), bytes);
  return store_.Put(request.change(), request.shard(), digest, bytes);
}

Status StorageService::Copy(const pb::CopyFileRequest& request) {
  const Digest digest = DigestOf(request.file());
  if (store_.Retag(request.change(), digest)) return {};
  const auto fetch = [&]() -> Status {
    cluster::Files files(network_, request.sources());
    const Bytes bytes = SC_TRY(files.GetGently(
        request.file(), std::bind_front(&StorageService::RestAfterPart, this, request.is_rescue()),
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
  part.message.set_rest_us(RestAfterPart(request.is_rescue(), part.attachment.view.size()).count());
  return part;
}

std::chrono::microseconds StorageService::RestAfterPart(bool is_rescue, std::size_t bytes) {
  return std::chrono::ceil<std::chrono::microseconds>(
      throttle_.Charge(bytes, options_.has_queries(), CopyThrottle::Clock::now(), is_rescue));
}

// It samples on a network thread, since a thread of low priority wakes when the node is idle.
void StorageService::FollowQueries(const std::weak_ptr<BusyGauge>& gauge) {
  const std::shared_ptr<BusyGauge> held = gauge.lock();
  if (!held) return;
  const bool is_hurried = std::chrono::steady_clock::now() < hurried_until_.load();
  SetBackgroundShare(
      std::max(held->Add(options_.has_queries()), is_hurried ? hurried_share_.load() : 0),
      options_.threads);
  network_.After(kSampleInterval, [this, gauge] { FollowQueries(gauge); });
}

Result<pb::BuildResponse> StorageService::Build(const pb::BuildRequest& request,
                                                const net::Call& call) {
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
  const auto gauge = std::make_shared<BusyGauge>();
  FollowQueries(gauge);
  BuildJob job(resources_, *network, request, call.cancelled());
  if (all_of_kind(pb::SHARD_KIND_SLICE)) {
    const bool only_reads =
        request.has_first_new_cuboid() || request.survey() != pb::BuildRequest::SURVEY_NONE;
    return only_reads ? ScanSlices(job) : BuildSlices(job);
  }
  if (all_of_kind(pb::SHARD_KIND_CUBE)) return BuildCubeFragments(job);
  return Fail(code::kInvalid, "one build must be of slices only, or of cube fragments only");
}

}  // namespace shellcube::node
