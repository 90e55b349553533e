#include "load/commit/part.h"

#include <format>
#include <ranges>

#include "cluster/transfer/build.h"
#include "load/commit/stored.h"

namespace shellcube::load {

Result<const Sources*> Part::Open(const pb::TableSchema& schema) {
  if (!unread_) unread_ = SC_TRY(OpenSources(files_.paths(), request.read, &schema));
  SC_TRY(CheckColumns(schema, *unread_));
  sources_.Clear();
  for (const auto& [source, bytes] : std::views::zip(*unread_, files_.digests())) {
    if (source->estimated_rows == 0) continue;
    pb::SourceFile& file = *sources_.add_files();
    for (const std::string& partition : source->partitions) {
      const Digest digest = partition.empty() ? bytes : DigestOf(bytes.Hex() + partition);
      pb::SourceFile& named =
          &partition == &source->partitions.front() ? file : *file.add_aliases();
      named.set_digest_high(digest.high);
      named.set_digest_low(digest.low);
    }
    file.set_path(source->path.string());
  }
  return &*unread_;
}

Result<LoadedFiles> Part::CheckNew(const pb::Table& locked, cluster::Files& files) const {
  LoadedFiles loaded = SC_TRY(LoadedFiles::Fetch(files, locked, request.again));
  SC_TRY(loaded.Add(sources_.files()));
  SC_TRY(loaded.CheckUnlisted(files_.digest()));
  return loaded;
}

Status Part::Read(const pb::Assignment& assignment, cluster::Files& files, LabelBook& labels,
                  const std::function<Status(fragment::Facts)>& sink) {
  const pb::TableSchema& schema = assignment.plan().schema();
  Survey survey(schema, request.read);
  ReadRules rules{.batch = assignment.batch_number(),
                  .skip_withdrawn = request.skip_withdrawn,
                  .survey = &survey};
  rules.withdrawn = SC_TRY(FetchWithdrawn(files, assignment.withdrawn()));
  SC_TRY(Open(schema));
  const Sources sources = *std::exchange(unread_, std::nullopt);

  progress.bytes = progress.rows = progress.skipped_rows = 0;
  progress.total_bytes = files_.bytes();
  progress.stage = LoadProgress::Stage::kReading;
  SC_TRY(ReadFacts(schema, sources, rules, labels, progress, sink));
  SC_TRY(files_.CheckUnchanged());
  return survey.Judge(progress.notes);
}

Result<pb::PartReport> Part::Feed(const pb::Assignment& assignment, cluster::Files& files,
                                  LabelBook& labels) {
  cluster::Feeder feeder(session.cluster.network(), assignment.plan());
  SC_TRY(Read(assignment, files, labels,
              [&](fragment::Facts facts) { return feeder.Add(std::move(facts)); }));
  pb::PartReport report;
  *report.mutable_receipt() = SC_TRY(feeder.Finish());
  report.set_change(assignment.plan().change());
  report.set_part(request.part);
  report.set_digest_high(files_.digest().high);
  report.set_digest_low(files_.digest().low);
  report.set_rows(progress.rows);
  *report.mutable_files() = sources_.files();
  progress.stage = LoadProgress::Stage::kWaiting;
  return report;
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
  if (batch.retracted_epoch() != 0) {
    return Fail(
        code::kDuplicate,
        std::format("batch '{}' was retracted at epoch {}", batch.name(), batch.retracted_epoch()),
        "To load its files again, give them another batch name.");
  }
  return batch;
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
