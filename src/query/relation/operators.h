// Each runs one kind of step for a scope's owners, as proto/relation.proto defines it.
#pragma once

#include "query/relation/scope.h"

namespace shellcube::query::relation {

// operators.cc
Result<Rows> RunFilter(const StepPlan& step, Scope& scope);
Result<Rows> RunProject(const StepPlan& step, Scope& scope);
Result<Rows> RunSeries(const StepPlan& step, Scope& scope);
Result<Rows> RunLimit(const StepPlan& step, Scope& scope);
Result<Rows> RunSetOperation(const StepPlan& step, Scope& scope);

// These have files of their own.
Result<Rows> RunJoin(std::size_t index, Scope& scope);
Result<Rows> RunRecursion(std::size_t index, Scope& scope);
Result<Rows> RunGroup(const StepPlan& step, Scope& scope);
Result<Rows> RunWindow(const StepPlan& step, Scope& scope);

// For a Window or a Limit.
template <class Message>
Result<std::vector<Key>> KeysOf(const Message& message, const Rows& rows, const Scope& scope) {
  std::vector<Key> keys;
  for (const pb::Expr& key : message.partition()) keys.push_back(SC_TRY(scope.KeyOf(key, rows)));
  for (const pb::SortKey& key : message.order()) keys.push_back(SC_TRY(scope.KeyOf(key, rows)));
  return keys;
}

}  // namespace shellcube::query::relation
