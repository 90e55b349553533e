#include "postgres/compile/answers.h"

#include "postgres/compile/join.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

// With only one joined row, its fields are constants, unless they raise an error that no fact may
// reach.
Request WithJoinedRow(const Request& request, const JoinPass& pass) {
  Request folded = request;
  const bool is_safe = Succeeds([&] {
    for (List** list : {&folded.filter, &folded.keys, &folded.outputs}) {
      *list = AsList(Folded(WithRow(AsNode(*list), pass.fields, 0)));
    }
  });
  return is_safe ? folded : request;
}

Batch Compile(Compiler& compiler, Request request, std::span<const JoinPass* const> passes) {
  Terms& terms = compiler.terms();
  Term joins = terms.Truth(true);
  for (const JoinPass* pass : passes) {
    joins = terms.Both(joins, IsAmong(terms, pass->index, pass->codes));
    if (pass->codes.size() == 1) request = WithJoinedRow(request, *pass);
  }
  compiler.SetPasses(passes);
  return compiler.Assuming(joins, [&] {
    return compiler.Assuming(compiler.Condition(Conjunction(request.filter)), [&] {
      return request.sets != NIL ? CompileGroups(compiler, request)
                                 : CompileRows(compiler, request);
    });
  });
}

// What the filter says of the facts alone, if a join's key may fail on the facts that it excludes.
List* GuardOfKeys(const Request& request) {
  const auto has_risky_key = [](const List* join) {
    return std::ranges::any_of(Each<List>(UnpackJoin(join).keys),
                               [](const List* key) { return MayFail(UnpackKey(key).facts); });
  };
  List* guard = NIL;
  for (Node* condition :
       Each(std::ranges::any_of(Each<List>(request.joins), has_risky_key) ? request.filter : NIL)) {
    if (!ReadsJoinedTable(WithInputs(request, condition))) guard = lappend(guard, condition);
  }
  return guard;
}

// Calls `use` with the cuboid of each combination of passes, until it returns false.
template <class Use>
void ForEachBatch(Compiler& compiler, Request request, Use use) {
  const auto joins = Each<List>(request.joins) | std::views::transform(UnpackJoin);
  for (const JoinedTable& table : joins) {
    if (!table.is_lookup) continue;
    compiler.SetLookup(*compiler.OverFacts(
        [&] { return New<JoinPass>(PlanJoin(compiler, table, request).front()); }));
  }
  compiler.AddSteps();
  Vector<Vector<JoinPass>> tables;
  Vector<const JoinPass*> chosen;
  const auto choose = [&](this auto self) -> bool {
    if (chosen.size() == tables.size()) return use(Compile(compiler, request, chosen));
    for (const JoinPass& pass : tables[chosen.size()]) {
      chosen.push_back(&pass);
      if (!self()) return false;
      chosen.pop_back();
    }
    return true;
  };
  const auto plan_and_choose = [&] {
    for (const JoinedTable& table : joins) {
      if (!table.is_lookup) tables.push_back(PlanJoin(compiler, table, request));
    }
    return choose();
  };
  compiler.Assuming(compiler.Condition(Conjunction(GuardOfKeys(request))), plan_and_choose);
}

}  // namespace

Answers Answer(const Snapshot& snapshot, const Request& request, CompileOptions options) {
  for (std::size_t evaluated_inputs = 0;;) {
    Compiler compiler(snapshot, request, options);
    Answers answers{.options = options};
    ForEachBatch(compiler, request, [&](Batch batch) {
      if (compiler.retry()) return false;
      Batch& added = answers.batches.emplace_back(std::move(batch));
      if (added.pieces != nullptr) return true;
      if (added.outcome.reply == nullptr) added.outcome = compiler.Send(*added.cuboid);
      return compiler.Accept(added.outcome);
    });
    answers.evaluated_inputs = evaluated_inputs += compiler.evaluated_inputs();
    answers.reports.assign(compiler.reports().begin(), compiler.reports().end());
    if (const std::optional<CompileOptions> retry = compiler.retry()) {
      options = *retry;
    } else if (std::ranges::any_of(answers.batches, &Batch::MayMisplaceZero)) {
      options.signs_zeros = true;
    } else {
      return answers;
    }
  }
}

bool HasRows(const Snapshot& snapshot, const Request& request) {
  if (request.filter == NIL && request.joins == NIL && request.steps == NIL &&
      StatementPolicies().empty())
    return snapshot.Table(request.table).description().rows() > 0;
  return std::ranges::any_of(Answer(snapshot, request).batches, [](const Batch& batch) {
    for (Row row{.table = &batch.outcome.answer->tables.front()}; row.index < row.table->rows;
         ++row.index) {
      if (batch.readers.back()->Read(row).value_or(0) != 0) return true;
    }
    return false;
  });
}

const pb::RunReply* Predict(const Snapshot& snapshot, const Request& request) {
  Compiler compiler(snapshot, request, {.may_probe = false});
  const pb::RunReply* report = nullptr;
  ForEachBatch(compiler, request, [&](const Batch& batch) {
    if (compiler.blocked()) return false;
    const Outcome outcome = compiler.Send(*batch.cuboid, /*plan_only=*/true);
    if (compiler.retry()) return false;
    RaiseAnyFailure(*outcome.reply);
    report = &outcome.reply->run();
    return false;
  });
  return report;
}

}  // namespace shellcube::postgres
