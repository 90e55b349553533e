#include "load/load.h"

#include <algorithm>
#include <format>
#include <thread>

#include "cluster/runtime/borrowed_budget.h"
#include "cluster/transfer/relay.h"
#include "load/commit/follower.h"
#include "load/commit/old_batches.h"
#include "load/commit/part.h"
#include "load/commit/replacement.h"
#include "load/commit/stored.h"
#include "load/commit/writer.h"
#include "load/erasure/erase.h"
#include "load/file_list.h"
#include "net/address.h"

namespace shellcube::load {
namespace {

Status CheckBatchName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxBatchNameBytes && CheckLabel(name) &&
      std::ranges::none_of(name, [](unsigned char c) { return c < ' '; })) {
    return {};
  }
  return Fail(code::kInvalid, std::format("{} can't be a batch's name", Excerpt(name)),
              std::format("Use 1 to {} bytes of printable UTF-8.", kMaxBatchNameBytes));
}

// Part 1 has none, since most of what it reads is for itself alone.
cluster::Nodes RelaysOf(std::uint32_t part, const cluster::Config& config) {
  if (part == 1) return {};
  cluster::Nodes nodes;
  std::vector<std::size_t> here;  // A node of this machine passes files on with no link between.
  for (const cluster::Member& member : config.WithRole(net::Role::kNode)) {
    if (net::IsOwnAddress(member.Address())) here.push_back(nodes.size());
    pb::Node& node = *nodes.Add();
    node.set_id(member.id);
    node.set_address(member.Address());
  }
  if (nodes.empty()) return {};
  return cluster::RelaysFor(nodes, here.empty() ? part - 2 : here[(part - 2) % here.size()]);
}

// Calls `work` unless the batch is already in the table, and `arrive` before it looks at the files.
// Only the part that speaks for its batch has `arrive`.
Result<Loaded> UnlessRepeat(const Session& session, LoadRequest request, LoadProgress& progress,
                            const std::function<Result<pb::Batch>(Part&, const pb::Table&)>& work,
                            const std::function<Status(TableId)>& arrive = {}) {
  SC_TRY(CheckBatchName(request.batch));
  if (request.replace == request.batch) {
    return Fail(code::kInvalid,
                "a batch can't replace itself, since a name always means the same files",
                "Give the new files another name with --batch.");
  }
  const cluster::RelayedReads relayed(session.cluster.network(),
                                      RelaysOf(request.part, session.config));
  const pb::Table table = SC_TRY(session.FindTable(request.table));
  request.read.keys = SC_TRY(KeyColumns(table.schema(), request.replace_by));
  if (arrive && FindBatch(table, request.batch) == nullptr) SC_TRY(arrive(TableId{table.id()}));
  std::vector<std::filesystem::path> files =
      SC_TRY(ListFiles(request.paths, &table.schema(), progress.notes));
  const auto are_few_left = std::make_shared<std::atomic<bool>>();
  std::jthread watch = cluster::BorrowBudget(
      session.cluster.network(), SC_TRY(session.Reach())->state.nodes(),
      [&] { return *are_few_left && progress.stage == LoadProgress::Stage::kReading; });
  Part part(session, request, progress, TableId{table.id()}, request.read.keys,
            SC_TRY(HashedFiles::Hash(std::move(files))));
  part.pacing = watch.get_stop_source();
  part.are_few_left = are_few_left;
  part.has_old_batches = HasOldBatches(table, request);
  if (FindBatch(table, request.batch) != nullptr) {
    const auto batch =
        SC_TRY(session.Persist<std::optional<pb::Batch>>([&] { return part.FindCommitted(); }));
    if (batch) {
      SC_TRY(session.Persist<void>([&] { return part.CheckPartitions(*batch); }));
      if (arrive) SC_TRY(session.Persist<pb::Batch>([&] { return ConfirmRepeat(part); }));
      return Loaded{.batch = *batch, .is_repeat = true};
    }
  }
  SC_TRY(part.Open(table.schema()));
  return Loaded{.batch = SC_TRY(work(part, table))};
}

Result<pb::Batch> Rehearse(Part& part) {
  const cluster::SnapshotPtr latest = SC_TRY(part.session.cluster.Latest());
  pb::Table table = *SC_TRY(TableIn(latest->state, part.table));
  if (!part.request.replace.empty()) {
    NoteRetracted(table, SC_TRY(NumberToReplace(table, part.request.replace)),
                  Epoch{latest->state.epoch() + 1});
  }
  cluster::Files files(part.session.cluster.network(), latest->state.nodes());
  SC_TRY(part.CheckNew(table, files));
  const pb::Assignment assignment = AssignmentFor(table);
  LabelBook labels(table.schema(), SC_TRY(FetchDeltas(files, assignment.dictionary())));
  labels.AllowForRemoved(RowsOnTheirWayOut(table, part.request.replace));
  const pb::Evidence evidence =
      SC_TRY(part.Read(assignment, files, labels, [](const fragment::Facts&) { return Status(); }));
  SC_TRY(Judge(table.schema(), evidence, part.progress.notes));
  pb::Batch batch;
  batch.set_name(part.request.batch);
  batch.set_rows(part.progress.rows);
  if (part.request.replace.empty()) return batch;
  batch.set_replaced_rows(
      SC_TRY(RehearseRetraction(part.session, part.table, {.batch = part.request.replace})).rows);
  return batch;
}

}  // namespace

Result<Loaded> Load(const Session& session, const LoadRequest& request, LoadProgress& progress) {
  if (request.part != 1) {
    return UnlessRepeat(session, request, progress,
                        [](Part& part, const pb::Table&) { return FollowWriter(part); });
  }
  // Or a small batch would pass a large one while that is being listed and hashed.
  cluster::ChangeOptions queued;
  const auto queue = [&](TableId table) -> Status {
    if (!queued.place) queued = SC_TRY(QueueBatch(session, request, table));
    return {};
  };
  const auto write = [&](Part& part, const pb::Table& table) -> Result<pb::Batch> {
    SC_TRY(queue(part.table));  // A recovery may have undone the batch that it seemed to repeat.
    return WriteBatch(part, table, std::move(queued));
  };
  return UnlessRepeat(session, request, progress, write, queue);
}

Result<Loaded> DryRun(const Session& session, const LoadRequest& request, LoadProgress& progress) {
  return UnlessRepeat(session, request, progress, [](Part& part, const pb::Table&) {
    return part.session.Persist<pb::Batch>(
        [&] { return part.key.empty() ? Rehearse(part) : TryOutBatch(part); });
  });
}

}  // namespace shellcube::load
