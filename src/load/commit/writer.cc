#include "load/commit/writer.h"

#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <format>
#include <future>

#include "base/random_id.h"
#include "base/test_point.h"
#include "cluster/commit/place.h"
#include "cluster/placement/placement.h"
#include "cluster/transfer/build.h"
#include "cluster/transfer/relayout.h"
#include "cluster/transfer/shared_chunks.h"
#include "cube/kinds.h"
#include "cube/layout.h"
#include "load/commit/coming_dictionary.h"
#include "load/commit/early_cuboids.h"
#include "load/commit/part_server.h"
#include "load/commit/priming.h"
#include "load/commit/recalls.h"
#include "load/commit/replacement.h"
#include "load/commit/stored.h"
#include "load/erasure/erase.h"
#include "load/piece_pool.h"
#include "load/topics.h"

namespace shellcube::load {
namespace {

using Stage = LoadProgress::Stage;

// A part that stages calls every builder, however few its rows. From this many parts on, small ones
// hand theirs to the writer instead, which holds at most so much of them.
constexpr std::uint32_t kLeastPartsToHandOver = 32;
constexpr std::uint64_t kMostHandedBytes = 192 << 20;

std::uint64_t EstimatedRows(const Part& part, const Sources& sources) {
  return load::EstimatedRows(sources) * part.request.parts;
}

// It opens the files for itself, so it can run while they are being fed.
Result<pb::Layout> LayoutFromFiles(const Part& part, const pb::Table& table) {
  const Sources sources = SC_TRY(OpenSources(part.paths(), part.request.read, &table.schema()));
  const auto sample = SC_TRY(SampleFacts(table.schema(), sources, cube::kLayoutSampleRows));
  return cube::ChooseLayout(table.schema(), sample,
                            cluster::RowsOf(table) + EstimatedRows(part, sources));
}

// A batch that dwarfs its table shouldn't be cut to a layout chosen from a trial file, and redoing
// the rows already there costs less than the batch will. Steadier growth is the controller's job.
Status RelayoutIfDwarfed(Part& part, const pb::Table& table,
                         std::shared_ptr<cluster::Place> place) {
  const std::uint64_t stored = cluster::RowsOf(table);
  const std::uint64_t coming = EstimatedRows(part, *SC_TRY(part.Open(table.schema())));
  if (!table.has_layout() || coming < stored || !cluster::Outgrows(table, stored + coming)) {
    return {};
  }
  auto options = part.session.Options("new layout", part.table, pb::TABLE_LOCK_REWRITE);
  options.place = std::move(place);
  return cluster::Relayout(
      part.session.cluster, std::move(options),
      [&](const pb::Table& locked, cluster::Files&) { return LayoutFromFiles(part, locked); });
}

// One try at the batch, inside one change.
class Attempt {
 public:
  Attempt(Part& part, PartServer* server, cluster::Change& change, pb::Table table)
      : part_(part),
        server_(server),
        change_(change),
        network_(part.session.cluster.network()),
        files_(network_, change.base()->state.nodes()),
        table_(std::move(table)) {}

  enum class Kind : std::uint8_t { kFirst, kRetry, kTrial };

  Result<pb::Batch> Run(Kind kind) {
    is_trial_ = kind == Kind::kTrial;
    const pb::State& state = change_.base()->state;
    if (!part_.request.replace.empty()) {
      replaced_ = SC_TRY(NumberToReplace(table_, part_.request.replace));
      NoteRetracted(table_, replaced_, Epoch{state.epoch() + 1});  // So its files may come again.
    }
    LoadedFiles loaded = SC_TRY(part_.CheckNew(table_, files_));
    expected_rows_ = EstimatedRows(part_, *SC_TRY(part_.Open(table_.schema())));
    if (!table_.has_layout()) {
      cluster::SliceEmptyTable(state, table_, expected_rows_);
      first_layout_ = std::async(std::launch::async, LayoutFromFiles, std::cref(part_), table_);
    }
    assignment_ = AssignmentFor(table_);
    labels_ = std::make_shared<LabelBook>(table_.schema(),
                                          SC_TRY(FetchDeltas(files_, assignment_.dictionary())));
    labels_->AllowForRemoved(RowsOnTheirWayOut(table_, part_.request.replace));
    // A builder that answers may still be unable to build, so a retry gives each slice reserves.
    const std::size_t parts = std::max(part_.request.parts, kind == Kind::kRetry ? 2U : 1U);
    *assignment_.mutable_plan() =
        SC_TRY(cluster::PlanBuild(network_, change_.id(), state.nodes(), table_, parts));
    cluster::ShareChunks(*assignment_.mutable_plan(), expected_rows_, part_.request.parts);

    Result<pb::Batch> batch = FeedAndCommit(loaded);
    spdlog::info("ended after {:.2f} s", stopwatch_);
    if (server_ != nullptr) server_->Close(batch ? &*batch : nullptr);
    if (!batch) cluster::Unstage(network_, assignment_.plan());
    return batch;
  }

 private:
  Result<pb::Shard> StoreNewLabels() {
    return StoreDeltas(files_, change_.id(), assignment_.dictionary(),
                       std::bind_front(&LabelBook::WriteAdditions, labels_));
  }

  Status InviteParts(pb::Shard dictionary) {
    pb::Assignment theirs = assignment_;
    theirs.mutable_plan()->clear_layout();  // Feeders need neither.
    theirs.mutable_plan()->clear_cubes();
    *theirs.mutable_dictionary() = std::move(dictionary);
    if (part_.request.parts >= kLeastPartsToHandOver) {
      theirs.set_most_handed_bytes(kMostHandedBytes / part_.request.parts);
    }
    server_->Open(std::move(theirs), labels_, part_.are_few_left);
    pb::WriterRecord record;
    record.set_batch(part_.request.batch);
    record.set_replaces(part_.request.replace);
    record.mutable_replace_by()->Assign(part_.key.begin(), part_.key.end());
    record.set_parts(part_.request.parts);
    record.set_address(server_->address());
    record.set_change(change_.id());
    return part_.session.cluster.catalog().Put(part_.WriterKey(), record.SerializeAsString(),
                                               change_.lease());
  }

  // After a long pause the change has ended, and no part can find this process.
  [[nodiscard]] Status CheckInvitation() const {
    const auto entry = part_.session.cluster.catalog().Get(part_.WriterKey());
    if (!entry || (*entry && (*entry)->lease == change_.lease())) return {};
    return Fail(code::kConflict, "the load lost its lock on the table");
  }

  // Only the choice of nodes makes a plan differ, and a node that has come since changes nothing
  // for a part that can't reach the others.
  [[nodiscard]] bool HasBetterPlan() const {
    const cluster::Nodes fit = cluster::Peers(network_, change_.base()->state.nodes()).Answering();
    return std::ranges::any_of(assignment_.plan().nodes(), [&](const pb::Node& node) {
      const auto now = std::ranges::find(fit, node.id(), &pb::Node::id);
      return !node.is_slow() && (now == fit.end() || now->is_slow());
    });
  }

  // Of every part, once the evidence of them all has been judged.
  Result<std::vector<pb::PartReport>> FeedAndJudge(Recalls& recalls) {
    const auto drop = server_ != nullptr ? server_->DropsOfBuilders() : cluster::DropBuilder();
    auto [own, feeder] = SC_TRY(part_.Feed(assignment_, files_, *labels_, drop));
    recalls.AddOwn(own.receipt().feed(), std::move(feeder));
    if (server_ != nullptr) {
      return server_->AwaitReports(
          std::move(own), part_.progress.notes, [&] { return CheckInvitation(); },
          [&] { return HasBetterPlan(); });
    }
    SC_TRY(Judge(table_.schema(), own.evidence(), part_.progress.notes));
    return std::vector{std::move(own)};
  }

  // Every part waits for this one machine, and queries go round it meanwhile.
  Result<pb::FeedReceipt> FeedHanded(std::span<pb::PartReport> reports, Recalls& recalls) {
    auto feeder = std::make_unique<cluster::Feeder>(
        network_, assignment_.plan(), nullptr, cluster::Keeping{.most_bytes = MostKeptBytes()});
    std::size_t bytes = 0;
    for (pb::PartReport& report : reports) {
      for (std::string& facts : *report.mutable_handed_facts()) {
        bytes += facts.size();
        feeder->Adopt(std::move(facts));
      }
    }
    if (bytes > 0) {
      spdlog::info("was handed {} KiB after {:.2f} s", bytes >> 10, stopwatch_);
      part_.pacing.request_stop();
    }
    pb::FeedReceipt receipt = SC_TRY(feeder->Finish());
    recalls.AddOwn(receipt.feed(), std::move(feeder));
    return receipt;
  }

  Result<pb::Batch> FeedAndCommit(LoadedFiles& loaded) {
    pb::Shard dictionary =
        SC_TRY(Prime(part_, table_, expected_rows_, files_, *labels_, assignment_));
    if (server_ != nullptr) SC_TRY(InviteParts(std::move(dictionary)));
    spdlog::info("planned after {:.2f} s", stopwatch_);
    Recalls recalls(server_);
    std::vector<pb::PartReport> reports = SC_TRY(FeedAndJudge(recalls));

    pb::Batch batch;
    std::vector<pb::FeedReceipt> receipts;
    std::vector<Digest> digests;
    std::vector<Digest> contents;
    for (pb::PartReport& report : reports) {
      if (report.part() != part_.request.part) SC_TRY(loaded.Add(report.files()));
      batch.set_rows(batch.rows() + report.rows());
      batch.add_read_options(report.read_options());
      receipts.push_back(std::move(*report.mutable_receipt()));
      digests.push_back({.high = report.digest_high(), .low = report.digest_low()});
      for (const pb::SourceFile& file : report.files())
        contents.push_back({.high = file.digest_high(), .low = file.digest_low()});
    }
    if (std::ranges::count(batch.read_options(), batch.read_options(0)) == std::ssize(reports)) {
      batch.mutable_read_options()->Truncate(1);
    }
    batch.set_name(part_.request.batch);
    batch.set_replaces(part_.request.replace);
    batch.mutable_replace_by()->Assign(part_.key.begin(), part_.key.end());
    batch.set_number(assignment_.batch_number());
    batch.set_fingerprint(Fingerprint(digests));
    if (const std::string all = Fingerprint(contents); SumIn(all) != SumIn(batch.fingerprint()))
      batch.set_contents(all.substr(0, sizeof(Digest)));
    SC_TRY(loaded.CheckUnlisted(SumIn(batch.fingerprint())));

    receipts.push_back(SC_TRY(FeedHanded(reports, recalls)));

    spdlog::info("staged after {:.2f} s", stopwatch_);
    part_.progress.stage = Stage::kBuilding;
    const auto releasing = std::async(std::launch::async, ReleaseMemory);
    if (first_layout_.valid()) {
      *table_.mutable_layout() = SC_TRY(first_layout_.get());
      cluster::PlaceCubeFragments(change_.base()->state, table_);
      cluster::SetLayout(*assignment_.mutable_plan(), table_);
    }
    spdlog::info("building after {:.2f} s", stopwatch_);
    HoldPoint("load.before_build");
    std::vector additions = {SC_TRY(StoreNewLabels())};
    if (!is_trial_) AnnounceDictionary(part_.session, assignment_.dictionary(), additions.front());
    auto list = std::async(std::launch::async, [&] { return loaded.Store(files_, change_.id()); });
    std::ranges::move(SC_TRY(cluster::Build(network_, assignment_.plan(), table_, receipts,
                                            std::bind_front(&Recalls::Pass, &recalls))),
                      std::back_inserter(additions));
    additions.push_back(SC_TRY(list.get()));
    spdlog::info("built after {:.2f} s", stopwatch_);
    const cluster::Marking marking = SC_TRY(MarkReplaced(batch, additions));
    batch.set_replaced_rows(marking.facts);
    if (marking.facts != 0) batch.set_spared_batches(marking.rows.marks(0).first_batch() - 1);
    if (is_trial_) return batch;
    return Commit(std::move(batch), additions, marking);
  }

  // Only now that the files are known to be good, and in the table as the batch will leave it.
  Result<cluster::Marking> MarkReplaced(pb::Batch batch, std::span<const pb::Shard> additions) {
    if (replaced_ == 0 && (part_.key.empty() || table_.batches() == 0)) return cluster::Marking();
    pb::State state = change_.base()->state;
    const pb::Table& loaded = *SC_TRY(AddBatch(batch, additions, state));
    cluster::Marking marking =
        SC_TRY(FindReplaced(network_, change_, loaded, additions, replaced_));
    if (!is_trial_) SC_TRY(cluster::AdjustCubes(network_, change_, loaded, marking));
    return marking;
  }

  Result<pb::Table*> AddBatch(pb::Batch& batch, std::span<const pb::Shard> additions,
                              pb::State& state) const {
    pb::Table& table = *SC_TRY(TableIn(state, part_.table));
    // The lock rules this out. Label numbers and the batch's number would be wrong if it didn't.
    if (table.batches() != table_.batches()) {
      return Fail(code::kConflict, "another batch was committed meanwhile");
    }
    if (!table.has_layout()) {
      *table.mutable_layout() = table_.layout();
      cluster::SliceEmptyTable(state, table, expected_rows_);
      cluster::PlaceCubeFragments(state, table);
    }
    for (pb::Shard& shard : *table.mutable_shards()) {
      if (shard.key().kind() == pb::SHARD_KIND_SOURCES) shard.clear_files();  // Replaced whole.
    }
    cube::NoteBatch(*table.mutable_layout(), batch.number(), cluster::RowsOf(table));
    cluster::AppendFiles(table, additions);
    batch.set_epoch(state.epoch() + 1);
    batch.set_committed_unix_s(std::time(nullptr));
    batch.set_stamp(RandomId());
    table.set_batches(batch.number());
    *table.add_batch_log() = batch;
    return &table;
  }

  Result<pb::Batch> Commit(pb::Batch batch, std::span<const pb::Shard> additions,
                           const cluster::Marking& marking) {
    const cluster::Mutation load = [&](pb::State& state) -> Result<cluster::Effect> {
      pb::Table& table = *SC_TRY(AddBatch(batch, additions, state));
      marking.ApplyTo(state, part_.table, Epoch{batch.epoch()});
      if (replaced_ != 0) NoteRetracted(table, replaced_, Epoch{batch.epoch()}, batch.stamp());
      const bool has_erased = replaced_ != 0 || marking.facts != 0;
      return has_erased ? cluster::Effect::kErasure : cluster::Effect::kNewEpoch;
    };
    SC_TRY(CommitWithCuboids(part_.session.cluster, change_, part_.table, batch.rows(),
                             stopwatch_.elapsed(), load));
    return batch;
  }

  Part& part_;
  PartServer* server_;  // Null if there are no other parts.
  cluster::Change& change_;
  net::Network& network_;
  cluster::Files files_;
  pb::Table table_;
  std::uint32_t replaced_ = 0;  // The number of the batch that this one replaces, if any.
  bool is_trial_ = false;
  spdlog::stopwatch stopwatch_;
  std::uint64_t expected_rows_ = 0;
  pb::Assignment assignment_;
  std::future<Result<pb::Layout>> first_layout_;  // Chosen while the first batch is fed.
  std::shared_ptr<LabelBook> labels_;
};

Result<pb::Batch> TryBatch(Part& part, const cluster::ChangeOptions& options, PartServer* server,
                           bool is_retry) {
  const Session& session = part.session;
  const auto change = SC_TRY(cluster::Change::Begin(session.cluster, options));
  const pb::Table& table = *SC_TRY(TableIn(change->base()->state, part.table));
  if (FindBatch(table, part.request.batch) != nullptr) {
    return ConfirmRepeat(part);
  }
  SC_TRY(cluster::CheckNotOvertaken(change->base()->state, options));  // Before all the work.
  return Attempt(part, server, *change, table)
      .Run(is_retry ? Attempt::Kind::kRetry : Attempt::Kind::kFirst);
}

}  // namespace

Result<cluster::ChangeOptions> QueueBatch(const Session& session, const LoadRequest& request,
                                          TableId table) {
  const bool is_by_key = !request.replace_by.empty();
  // Replacing a batch by its name takes no fact from a later one.
  cluster::ChangeOptions options = session.InTurn(
      std::format("load of batch {}", request.batch), table,
      is_by_key || !request.replace.empty() ? pb::TABLE_LOCK_REWRITE : pb::TABLE_LOCK_APPEND,
      is_by_key ? cluster::Order::kOverrides : cluster::Order::kAdds);
  if (!request.replace.empty())
    options.topics.push_back(BatchTopic(table, request.replace, cluster::Order::kOverrides));
  const cluster::Topic own = BatchTopic(table, request.batch, cluster::Order::kAdds);
  if (own.name != options.topics.back().name) options.topics.push_back(own);
  // More parts keep the writer busier, and make the loss of its change dearer.
  options.lifetime += std::chrono::seconds(std::min(request.parts / 20, 50U));
  SC_TRY(cluster::Change::Queue(session.cluster, options));
  return options;
}

Result<pb::Batch> WriteBatch(Part& part, const pb::Table& table, cluster::ChangeOptions queued) {
  std::unique_ptr<PartServer> server;
  const cluster::ChangeOptions options = std::move(queued);  // So the lock goes before the server.
  if (part.request.parts > 1) server = SC_TRY(PartServer::Start(part.session, part.request));
  // The batch can go in without the better layout, which the controller will then choose.
  const Status relaid = RelayoutIfDwarfed(part, table, options.place);
  if (!relaid && !IsPassing(relaid.error())) return std::unexpected(relaid.error());
  int tries = 0;
  return part.session.Persist<pb::Batch>(
      [&] { return TryBatch(part, options, server.get(), tries++ > 0); });
}

Result<pb::Batch> ConfirmRepeat(const Part& part) {
  const std::string& name = part.request.batch;
  auto options = part.session.Options("repeat of batch " + name, part.table, pb::TABLE_LOCK_NONE);
  options.topics = {BatchTopic(part.table, name, cluster::Order::kAdds),
                    BatchTopic(part.table, "", cluster::Order::kAdds)};
  pb::Batch batch;
  const auto recognise = [&](const pb::State& state) -> Result<cluster::Effect> {
    const pb::Batch* found = FindBatch(*SC_TRY(TableIn(state, part.table)), name);
    if (found == nullptr) {
      return Fail(code::kNotFound, "a recovery has undone the batch meanwhile",
                  "Run the same command again.");
    }
    batch = SC_TRY(part.Recognise(*found));
    return cluster::Effect::kNone;
  };
  SC_TRY(cluster::CommitChange(part.session.cluster, options, recognise));
  return batch;
}

Result<pb::Batch> TryOutBatch(Part& part) {
  const auto change = SC_TRY(cluster::Change::Begin(
      part.session.cluster, part.session.Options("trial of batch " + part.request.batch, part.table,
                                                 pb::TABLE_LOCK_NONE)));
  const pb::Table& table = *SC_TRY(TableIn(change->base()->state, part.table));
  return Attempt(part, nullptr, *change, table).Run(Attempt::Kind::kTrial);
}

pb::Assignment AssignmentFor(const pb::Table& table) {
  pb::Assignment assignment;
  *assignment.mutable_plan()->mutable_schema() = table.schema();
  assignment.set_batch_number(table.batches() + 1);
  *assignment.mutable_dictionary() = SoleShard(table, pb::SHARD_KIND_DICTIONARY);
  *assignment.mutable_withdrawn() = SoleShard(table, pb::SHARD_KIND_WITHDRAWN);
  return assignment;
}

}  // namespace shellcube::load
