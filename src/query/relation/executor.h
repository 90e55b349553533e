// Runs a plan over slices, and presents the last step's rows as slices of facts.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "query/relation/plan.h"
#include "query/relation/scope.h"
#include "query/relation/sources.h"

namespace shellcube::query::relation {

class Bundler;

// Thread-safety: one thread at a time.
class Executor {
 public:
  // It returns whether it wants more.
  using Consumer = absl::FunctionRef<Result<bool>(const Slice&)>;

  // `plan` must outlive it.
  Executor(const Plan& plan, std::size_t memory_limit_bytes) : context_(plan, memory_limit_bytes) {}

  // Gives `consume` any number of slices, no two of which have the same entity. A column's id is
  // kFirstUserColumn plus its position.
  Status Run(const Sources& sources, const std::atomic<bool>& cancelled, ScanStats& stats,
             Consumer consume);

  // The same for the plan of an exchange's senders.
  Status Send(const Sources& sources, const std::atomic<bool>& cancelled, ScanStats& stats,
              Bundler& bundler);

 private:
  // Takes a batch's rows in some steps, and its entities. It returns whether it wants more.
  using Taker = absl::FunctionRef<Result<bool>(std::span<const Rows>, const Array<std::int64_t>&)>;
  Result<bool> RunSteps(std::span<const std::size_t> steps, const Sources& sources,
                        const std::atomic<bool>& cancelled, ScanStats& stats, Taker take);

  Context context_;
  Pace pace_;
};

}  // namespace shellcube::query::relation
