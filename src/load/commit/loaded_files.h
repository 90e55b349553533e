// Remembers which files a table has loaded, so that none is counted twice under another name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "cluster/transfer/files.h"
#include "proto/load.pb.h"

namespace shellcube::load {

inline constexpr std::string_view kReplaceBatch =
    "To correct it, give --batch a new name and pass the old one to --replace.";

// The files of the batches that a table holds. Those of a retracted batch may be loaded again.
class LoadedFiles {
 public:
  // With `allow_repeats`, nothing is refused. Requires: `table` outlives the result.
  static Result<LoadedFiles> Fetch(cluster::Files& files, const pb::Table& table,
                                   bool allow_repeats);

  // Counts the files as those of the table's next batch. code::kDuplicate for one that it or an
  // earlier batch has.
  Status Add(const google::protobuf::RepeatedPtrField<pb::SourceFile>& files);

  // Batches loaded by release 0.2.0 or earlier have only a fingerprint of all their files together.
  // code::kDuplicate if `sum`, of one or more files' digests, is one of those.
  [[nodiscard]] Status CheckUnlisted(Digest sum) const;

  // code::kDuplicate if one of the files, whose bytes are the batch's, had other partition values.
  [[nodiscard]] Status CheckPartitions(const pb::Batch& batch, const pb::SourceList& files) const;

  // Gives the table's shard of this list, with one file that replaces the last.
  Result<pb::Shard> Store(cluster::Files& files, std::uint64_t change) const;

 private:
  [[nodiscard]] Status CheckNew(Digest digest, const std::string& path) const;

  LoadedFiles(const pb::Table& table, bool allow_repeats)
      : table_(&table), allow_repeats_(allow_repeats) {}

  const pb::Table* table_;
  bool allow_repeats_;
  pb::SourceList list_;
  absl::flat_hash_map<Digest, int> places_;                 // In the list.
  absl::flat_hash_map<Digest, const pb::Batch*> unlisted_;  // By the sum in their fingerprints.
};

}  // namespace shellcube::load
