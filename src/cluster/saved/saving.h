// Commits what a transaction has done in analysts' schemas.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "cluster/commit/change.h"
#include "cluster/saved/sections.h"

namespace shellcube::cluster {

// One backend's requests to save. Thread-safety: one thread at a time.
class Saving {
 public:
  // A process's commits hold `turn`, since all but one of them would lose each race.
  Saving(Cluster& cluster, Sections& sections, std::timed_mutex& turn)
      : cluster_(cluster), sections_(sections), turn_(turn) {}

  // Stands for Change::Commit, and may add the rest of the transaction's work.
  using Committer = std::function<Result<SnapshotPtr>(Change&, const Mutation&)>;

  // Stores a part, or commits all the edits or none. code::kConflict if another gateway or a
  // withdrawal has changed what they change or assume. `edits_derived` says that `commit` may drop
  // or rename derived tables.
  Result<pb::SaveReply> Take(const pb::SaveRequest& request, bool edits_derived = false,
                             const Committer& commit = &Change::Commit);

  // Gives up the parts that have been sent.
  void Forget();

  // As of its last commit. One that enrols later takes that up before it serves.
  [[nodiscard]] const Nodes& gateways() const { return gateways_; }

  // Whether a commit since NoteShown had rows of the withdrawn, so that even its own gateway's copy
  // is out of date.
  [[nodiscard]] bool has_left_out_rows() const { return has_left_out_rows_; }
  void NoteShown() { has_left_out_rows_ = false; }

 private:
  class Attempt;
  struct Sent {
    std::unique_ptr<SchemaFiles> files;
    std::map<std::string, std::vector<pb::SavedPart>> parts;  // By key.
    std::map<std::string, std::uint64_t> steps;               // Their StepOfGeneration.
    std::uint64_t bytes = 0;
  };

  Sent& SentTo(const std::string& token, const pb::State& state);
  Status Keep(const pb::SaveRequest::Part& part);
  Result<pb::SaveReply> Commit(const pb::SaveRequest& request, bool edits_derived,
                               const Committer& commit);

  Cluster& cluster_;
  Sections& sections_;
  std::timed_mutex& turn_;
  Nodes gateways_;
  bool has_left_out_rows_ = false;
  std::unique_ptr<Change> change_;
  std::map<std::string, Sent> sent_;  // By token.
};

}  // namespace shellcube::cluster
