// What one transaction has done to derived tables, until it commits.
//
// Each statement is a step, and a rollback pops steps. Their files are synced on three nodes and
// named by no version, so only this transaction reads them. A table that exists is locked for
// appending from its first step to the transaction's end.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/commit/change.h"
#include "cluster/saved/sections.h"
#include "gateway/derived/row_spool.h"
#include "gateway/derived/unsettled.h"

namespace shellcube::gateway {

// Destroying it gives up whatever it hasn't committed. Thread-safety: one thread at a time.
class Drafts {
 public:
  struct Options {
    cluster::Cluster& cluster;
    cluster::Sections& sections;
    Unsettled& unsettled;
    std::filesystem::path folder;  // For rows on their way.
    std::string gateway;           // This one's address.
    std::function<bool()> is_cancelled;
  };

  explicit Drafts(Options options) : options_(std::move(options)) {}
  Drafts(const Drafts&) = delete;
  Drafts& operator=(const Drafts&) = delete;
  ~Drafts();

  // A Commit comes twice. The first proposes its edits. The second commits them, unless CommitWith
  // has done so in between.
  Result<pb::DeriveReply> Serve(const pb::DeriveRequest& request);

  // As other.Commit(mutation), and in the same version whatever has been proposed.
  Result<cluster::SnapshotPtr> CommitWith(cluster::Change& other,
                                          const cluster::Mutation& mutation);

  [[nodiscard]] bool has_proposed_edits() const { return proposed_ && !proposed_->edits().empty(); }

  // `state`, with the transaction's tables as that step left them. It is never to be committed.
  [[nodiscard]] Result<pb::State> Show(pb::State state, std::uint64_t step) const;
  // Those of them that it can't show without others' later rows, each with the version of those.
  [[nodiscard]] std::map<std::uint32_t, std::uint64_t> LaterRows(const pb::State& state,
                                                                 std::uint64_t step) const;

 private:
  // Whom its rows were checked against.
  struct Barred {
    std::string lists;  // The digests of the lists of the withdrawn.
    std::shared_ptr<const EntitySet> ids = std::make_shared<EntitySet>();
  };
  struct Step {
    std::uint64_t number = 0;
    pb::Table table;
    bool is_new = false;
    bool has_only_own_files = false;
    std::vector<pb::Shard> added;  // By this step and the earlier ones.
    std::optional<Barred> barred;  // As of the first that added rows.
  };
  struct Writing {
    Step step;
    std::unique_ptr<RowSpool> rows;
  };
  using Steps = std::map<std::uint32_t, const Step*>;  // The last of each table.

  Status RollBackTo(std::uint64_t step);
  Result<cluster::Change*> Change();
  Result<const pb::Table*> Lock(std::uint32_t table);
  Result<Step> NextStep(const pb::DeriveRequest& request);
  Result<std::uint32_t> Create(const pb::DeriveRequest& request);
  Status Truncate(const pb::DeriveRequest& request);
  Status Open(const pb::DeriveRequest& request);
  Status Finish(const pb::DeriveRequest::Finish& finish);
  Status Commit(const pb::DeriveRequest::Commit& commit);
  [[nodiscard]] Status CheckAssumptions(const pb::DeriveRequest::Commit& commit,
                                        const pb::State& state) const;
  Result<cluster::Effect> Apply(const pb::DeriveRequest::Commit& commit, pb::State& state) const;

  [[nodiscard]] Steps LastSteps(std::uint64_t step) const;
  [[nodiscard]] bool HasLaterRows(const Step& step, const pb::Table* shown,
                                  const pb::State& state) const;
  [[nodiscard]] Result<Barred> BarredFrom(const pb::State& state, const pb::Table& table) const;
  Status MarkLatecomers(const Step& step, pb::State& state) const;

  const Options options_;
  std::unique_ptr<cluster::Change> change_;  // It tags all the files, and commits.
  std::map<std::uint32_t, std::unique_ptr<cluster::Change>> locks_;
  std::vector<Step> steps_;
  std::optional<Writing> writing_;
  std::optional<pb::DeriveRequest::Commit> proposed_;
  cluster::SnapshotPtr committed_;
};

}  // namespace shellcube::gateway
