// One statement's rows on their way into a derived table.
//
// They wait in a file with no name, so that they are counted before the table is sliced, and can be
// fed again if a builder fails. Memory holds only one chunk and the table's labels.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/file.h"
#include "cluster/transfer/build.h"
#include "fragment/facts.h"
#include "load/label_book.h"
#include "proto/derived.pb.h"

namespace shellcube::gateway {

using EntitySet = absl::flat_hash_set<std::int64_t>;

// Thread-safety: one thread at a time.
class RowSpool {
 public:
  // For the table's next batch, without the `barred`. Add fails once the rows are far more than
  // `room` bytes can store.
  static Result<std::unique_ptr<RowSpool>> Open(const std::filesystem::path& folder,
                                                cluster::Files& files, const pb::Table& table,
                                                std::shared_ptr<const EntitySet> barred,
                                                std::uint64_t room);

  RowSpool(Descriptor file, pb::Table table, pb::DictionaryDelta stored,
           std::shared_ptr<const EntitySet> barred, std::uint64_t room);

  Status Add(const pb::DerivedRows& rows);
  [[nodiscard]] std::uint64_t rows() const { return rows_; }

  // Raises the layout's estimates to cover these rows too.
  void Estimate(pb::Layout& layout) const;

  // Has the nodes store them. Gives the table's shards with only the new files.
  Result<std::vector<pb::Shard>> Build(net::Network& network, std::uint64_t change,
                                       const cluster::Nodes& nodes, const pb::Table& table,
                                       const std::function<Status()>& may_go_on);

 private:
  struct Spread {
    std::int64_t least = INT64_MAX;
    std::int64_t most = INT64_MIN;
    std::uint64_t in_all_chunks = 0;  // A level counts each member once in a chunk.
  };

  Result<fragment::Facts> FactsOf(const pb::DerivedRows& rows);
  Result<fragment::DimensionFacts> LevelOf(const pb::DerivedRows::Column& sent,
                                           const Column& column, bool is_text);
  Result<pb::FeedReceipt> Feed(net::Network& network, const pb::BuildPlan& plan,
                               const std::function<Status()>& may_go_on) const;

  const Descriptor file_;
  const pb::Table table_;
  const std::shared_ptr<const EntitySet> barred_;
  const std::uint64_t room_;
  load::LabelBook labels_;
  std::vector<std::uint32_t> chunk_bytes_;
  std::map<std::uint32_t, Spread> spreads_;  // By column.
  std::uint64_t bytes_ = 0;
  std::uint64_t rows_ = 0;
};

}  // namespace shellcube::gateway
