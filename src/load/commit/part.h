// This process's share of a batch, which may be all of it.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <stop_token>

#include "cluster/transfer/build.h"
#include "cluster/transfer/files.h"
#include "load/commit/fingerprint.h"
#include "load/commit/loaded_files.h"
#include "load/load.h"
#include "proto/load.pb.h"

namespace shellcube::load {

struct Fed {
  pb::PartReport report;                    // With no `values`.
  std::unique_ptr<cluster::Feeder> feeder;  // For recalls.
};

// What a feeder of this process may keep for recalls.
std::uint64_t MostKeptBytes();

class Part {
 public:
  Part(const Session& session, const LoadRequest& request, LoadProgress& progress, TableId table,
       std::vector<std::uint32_t> key, HashedFiles files)
      : session(session),
        request(request),
        progress(progress),
        table(table),
        key(std::move(key)),
        files_(std::move(files)) {}

  const Session& session;
  const LoadRequest& request;
  LoadProgress& progress;
  const TableId table;
  std::stop_source pacing;  // A stop lets this process take all the time that it can use.
  // Whether only a few parts of this attempt are still feeding.
  std::shared_ptr<std::atomic<bool>> are_few_left;
  const std::vector<std::uint32_t> key;  // See KeyColumns.
  bool has_old_batches = false;          // See HasOldBatches.

  [[nodiscard]] const std::vector<std::filesystem::path>& paths() const { return files_.paths(); }

  // Opens the files and checks their columns. They stay open for the next Read.
  Result<const Sources*> Open(const pb::TableSchema& schema);

  // What the table has loaded, with this part's files added. code::kDuplicate if it has one
  // already. Requires: Open has succeeded, and `locked` outlives the result.
  [[nodiscard]] Result<LoadedFiles> CheckNew(const pb::Table& locked, cluster::Files& files) const;

  // Reads every row into `sink`, and leaves it to the caller to judge what they show. It may be
  // called again after a failure.
  Result<pb::Evidence> Read(const pb::Assignment& assignment, cluster::Files& files,
                            LabelBook& labels, const std::function<Status(fragment::Facts)>& sink);

  // Reads, and stages the rows on the plan's builders, or puts them in the report if they are few.
  Result<Fed> Feed(const pb::Assignment& assignment, cluster::Files& files, LabelBook& labels,
                   cluster::DropBuilder drop);

  // `batch`, unless it was made of other files or options than this part's, or has been retracted.
  [[nodiscard]] Result<pb::Batch> Recognise(const pb::Batch& batch) const;

  // For a repeat: code::kDuplicate if the files' folders give other values than they did.
  [[nodiscard]] Status CheckPartitions(const pb::Batch& batch) const;

  // If the batch is committed, makes sure that it is published, and recognises it.
  [[nodiscard]] Result<std::optional<pb::Batch>> FindCommitted() const;

  // Where the writer's pb::WriterRecord is in the catalog.
  [[nodiscard]] std::string WriterKey() const;

 private:
  HashedFiles files_;
  pb::TableSchema schema_;  // As the files were last opened with it.
  std::optional<Sources> unread_;
  pb::SourceList sources_;
};

}  // namespace shellcube::load
