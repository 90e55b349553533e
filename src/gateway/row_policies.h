// Turns a request's policies into conditions that the nodes apply: see docs/guide/policies.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>

#include "gateway/view.h"

namespace shellcube::gateway {

// Thread-safety: any thread but a network thread.
class RowPolicies {
 public:
  // Answers a request from `present`.
  using Ask = absl::FunctionRef<Result<Bytes>(pb::RunRequest)>;

  // Makes the request mean what it would if the rows that its policies hide were gone, and clears
  // those. So cubes and the result cache see only a filter. It fails if a policy no longer fits the
  // tables. `read` is what the request reads. `present` says who has consented, even under a
  // release.
  Status Apply(const View& read, const View& present, pb::RunRequest& request, Ask ask);

 private:
  using Condition = std::shared_ptr<const pb::Expr>;

  Result<Condition> Participants(const pb::Policy& policy, const TableView& table,
                                 const View& present, const pb::RunRequest& request, Ask ask);

  std::mutex mutex_;
  std::pair<std::uint64_t, std::uint64_t> kept_for_;  // A lineage and its epoch.
  absl::flat_hash_map<std::string, Condition> participants_;
};

}  // namespace shellcube::gateway
