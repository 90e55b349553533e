#include "load/commit/part.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "base/test_point.h"
#include "cluster/runtime/process.h"
#include "load/commit/old_batches.h"
#include "load/commit/stored.h"
#include "load/partition_folders.h"
#include "net/address.h"
#include "schema/column_changes.h"

namespace shellcube::load {
namespace {

pb::SourceList ListOf(const Sources& sources, const HashedFiles& files) {
  pb::SourceList list;
  for (const auto& [source, unpacked, packed] :
       std::views::zip(sources, files.unpacked(), files.digests())) {
    if (source->estimated_rows == 0) continue;
    pb::SourceFile& file = *list.add_files();
    bool is_first = true;
    // Up to release 0.4.0, a compressed file was listed by its own bytes.
    for (const Digest& bytes : {unpacked, packed}) {
      for (const std::string& partition : source->partitions) {
        const Digest digest = partition.empty() ? bytes : DigestOf(bytes.Hex() + partition);
        pb::SourceFile& named = std::exchange(is_first, false) ? file : *file.add_aliases();
        named.set_digest_high(digest.high);
        named.set_digest_low(digest.low);
      }
      if (unpacked == packed) break;
    }
    file.set_path(source->path.string());
  }
  return list;
}

// A batch of several parts may be repeated as one.
bool HasOptionsOf(const pb::Batch& batch, const LoadRequest& request) {
  const std::uint32_t own = DigestOfOptions(request.read);
  if (std::cmp_equal(batch.read_options_size(), request.parts)) {
    return batch.read_options(static_cast<int>(request.part) - 1) == own;
  }
  return std::ranges::count(batch.read_options(), own) == batch.read_options_size();
}

}  // namespace

// On a machine of 4 GiB that is a million wide rows, or nearly three nights' share.
std::uint64_t MostKeptBytes() { return cluster::UsableMemoryBytes() / 32; }

Result<const Sources*> Part::Open(const pb::TableSchema& schema) {
  // The table may have been altered while the load waited for its lock.
  if (!unread_ || schema.SerializeAsString() != schema_.SerializeAsString()) {
    unread_.reset();
    schema_ = schema;
    unread_ = SC_TRY(OpenSources(files_.paths(), request.read, &schema_));
  }
  if (std::ranges::any_of(key, std::bind_front(schema::IsDropped, std::cref(schema))))
    return Fail(code::kNotFound, "a column of --replace-by has been dropped meanwhile");
  SC_TRY(CheckColumns(schema, *unread_));
  sources_ = ListOf(*unread_, files_);
  return &*unread_;
}

Result<LoadedFiles> Part::CheckNew(const pb::Table& locked, cluster::Files& files) const {
  LoadedFiles loaded = SC_TRY(LoadedFiles::Fetch(files, locked, request.again));
  SC_TRY(loaded.Add(sources_.files()));
  SC_TRY(loaded.CheckUnlisted(files_.digest()));
  return loaded;
}

Result<pb::Evidence> Part::Read(const pb::Assignment& assignment, cluster::Files& files,
                                LabelBook& labels,
                                const std::function<Status(fragment::Facts)>& sink) {
  const pb::TableSchema& schema = assignment.plan().schema();
  Survey survey(schema, request.read);
  ReadRules rules{.batch = assignment.batch_number(),
                  .skip_withdrawn = request.skip_withdrawn,
                  .survey = &survey};
  rules.withdrawn = SC_TRY(FetchWithdrawn(files, assignment.withdrawn()));
  SC_TRY(Open(schema));
  const Sources sources = *std::exchange(unread_, std::nullopt);
  OldBatchCheck old_batches(table, request);
  if (has_old_batches) old_batches.Choose(sources);
  rules.observer = std::bind_front(&OldBatchCheck::Sample, &old_batches);

  progress.bytes = progress.rows = progress.skipped_rows = 0;
  progress.total_bytes = files_.bytes();
  progress.stage = LoadProgress::Stage::kReading;
  const Status read = ReadFacts(schema, sources, rules, labels, progress, sink);
  SC_TRY(files_.CheckUnchanged());  // First, since a change may look like damage.
  SC_TRY(read);
  SC_TRY(old_batches.Judge(session, progress.rows + progress.skipped_rows));
  return survey.Report(progress.notes);
}

Result<Fed> Part::Feed(const pb::Assignment& assignment, cluster::Files& files, LabelBook& labels,
                       cluster::DropBuilder drop) {
  HoldPoint("load.before_feed");
  cluster::Keeping keeping{.most_bytes = MostKeptBytes()};
  // The loss of part 1's machine ends the attempt anyway.
  for (const pb::Node& node : assignment.plan().nodes()) {
    if (request.part != 1 && net::IsOwnAddress(node.address()))
      keeping.nodes_here.insert(node.id());
  }
  auto feeder = std::make_unique<cluster::Feeder>(session.cluster.network(), assignment.plan(),
                                                  std::move(drop), std::move(keeping));
  pb::PartReport report;
  *report.mutable_evidence() = SC_TRY(Read(assignment, files, labels, [&](fragment::Facts facts) {
    return feeder->Add(std::move(facts));
  }));
  for (std::string& facts : feeder->HandOver(assignment.most_handed_bytes())) {
    report.add_handed_facts(std::move(facts));
  }
  *report.mutable_receipt() = SC_TRY(feeder->Finish());
  report.set_change(assignment.plan().change());
  report.set_part(request.part);
  report.set_digest_high(files_.digest().high);
  report.set_digest_low(files_.digest().low);
  report.set_read_options(DigestOfOptions(request.read));
  report.set_rows(progress.rows);
  *report.mutable_files() = sources_.files();
  progress.stage = LoadProgress::Stage::kWaiting;
  return Fed{.report = std::move(report), .feeder = std::move(feeder)};
}

Result<pb::Batch> Part::Recognise(const pb::Batch& batch) const {
  if (!FingerprintHas(batch.fingerprint(), request.part, request.parts, files_.digest())) {
    return Fail(
        code::kDuplicate,
        std::format("batch '{}' was already loaded from other files{}, at epoch {}", batch.name(),
                    request.parts > 1 ? " or in other parts" : "", batch.epoch()),
        "Give these files another batch name.");
  }
  if (!request.replace.empty() && batch.replaces() != request.replace) {
    return Fail(code::kDuplicate,
                std::format("batch '{}' was already loaded at epoch {}, and did not replace '{}'",
                            batch.name(), batch.epoch(), request.replace),
                "Remove the old batch with `shellcube retract`.");
  }
  if (!key.empty() && !std::ranges::equal(key, batch.replace_by())) {
    return Fail(code::kDuplicate,
                std::format("batch '{}' was already loaded at epoch {}, without that --replace-by",
                            batch.name(), batch.epoch()),
                "Load the files under another name, with --again and --replace-by.");
  }
  if (batch.retracted_epoch() != 0) {
    return Fail(
        code::kDuplicate,
        std::format("batch '{}' was retracted at epoch {}", batch.name(), batch.retracted_epoch()),
        "To load its files again, give them another batch name.");
  }
  if (!HasOptionsOf(batch, request)) {
    return Fail(
        code::kDuplicate,
        std::format(
            "batch '{}' was already loaded at epoch {}, with other options for reading its files",
            batch.name(), batch.epoch()),
        std::string(kReplaceBatch));
  }
  if (batch.read_options().empty() && DigestOfOptions(request.read) != DigestOfOptions({})) {
    return Fail(code::kDuplicate,
                std::format("batch '{}' was already loaded at epoch {}, by a release that didn't "
                            "record whether it had these options",
                            batch.name(), batch.epoch()),
                std::format("If it had, nothing is left to do. {}", kReplaceBatch));
  }
  return batch;
}

Status Part::CheckPartitions(const pb::Batch& batch) const {
  if (std::ranges::none_of(paths(), MayBePartitioned)) return {};
  const cluster::SnapshotPtr latest = SC_TRY(session.cluster.Latest());
  const pb::Table& current = *SC_TRY(TableIn(latest->state, table));
  cluster::Files files(session.cluster.network(), latest->state.nodes());
  const LoadedFiles loaded = SC_TRY(LoadedFiles::Fetch(files, current, request.again));
  const Sources sources = SC_TRY(OpenSources(paths(), request.read, &current.schema()));
  return loaded.CheckPartitions(batch, ListOf(sources, files_));
}

Result<std::optional<pb::Batch>> Part::FindCommitted() const {
  const cluster::SnapshotPtr latest = SC_TRY(session.cluster.Latest());
  const pb::Batch* batch = FindBatch(*SC_TRY(TableIn(latest->state, table)), request.batch);
  if (batch == nullptr) return std::nullopt;
  SC_TRY(session.cluster.Publish(latest->root));
  return Recognise(*batch);
}

std::string Part::WriterKey() const {
  return std::format("load/writers/{}", std::to_underlying(table));
}

}  // namespace shellcube::load
