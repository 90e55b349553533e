// What EXPLAIN says of a scan. It shows only the query's own expressions, and counts.
#include "postgres/execute/limit_shares.h"
#include "postgres/execute/scan.h"
#include "postgres/session/lent_facts.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"
#include "postgres/settings.h"
#include "postgres/steps/step.h"

namespace shellcube::postgres {
namespace {

const char* NameOf(pb::QueryPath path) {
  switch (path) {
    case pb::QUERY_PATH_CUBE:
      return "cube";
    case pb::QUERY_PATH_RESULT_CACHE:
      return "result cache";
    default:
      return "assembly";
  }
}

List* Described(const Request& request, const List* expressions) {
  List* texts = NIL;
  for (Node* expression : Each(expressions))
    texts = lappend(texts, pstrdup(Describe(request, expression)));
  return texts;
}

void ShowList(ExplainState& state, const char* label, List* texts) {
  if (texts != NIL) ExplainPropertyList(label, texts, &state);
}

List* DescribedSets(const Request& request) {
  List* texts = NIL;
  for (const List* set : Each<List>(list_length(request.sets) > 1 ? request.sets : NIL)) {
    StringInfo text = makeStringInfo();
    for (const int key : EachInt(set)) {
      appendStringInfo(text, "%s%s", text->len > 0 ? ", " : "",
                       Describe(request, Nth(request.keys, key)));
    }
    texts = lappend(texts, psprintf("(%s)", text->data));
  }
  return texts;
}

void ShowSteps(ExplainState& state, const Request& request) {
  List* lines = DescribeSteps(request);
  if (state.format != EXPLAIN_FORMAT_TEXT) return ShowList(state, "For Each Entity", lines);
  for (const char* before = "For Each Entity: "; const char* line : Each<char>(lines)) {
    appendStringInfoSpaces(state.str, 2 * state.indent);
    appendStringInfo(state.str, "%s%s\n", std::exchange(before, "  "), line);
  }
}

void ShowRequest(ExplainState& state, const Request& request) {
  const auto show = [&](const char* label, List* expressions) {
    ShowList(state, label, Described(request, expressions));
  };
  const auto that_are_read = [](List* columns) {
    List* read = NIL;
    for (Node* column : Each(columns)) read = IsA(column, Const) ? read : lappend(read, column);
    return read;
  };
  ExplainPropertyText("Table", get_rel_name(request.table), &state);
  if (request.per_entity) ExplainPropertyText("Pushed Input", "one for each entity", &state);
  ShowSteps(state, request);
  List* equalities = NIL;
  for (const List* join : Each<List>(request.joins)) {
    for (const JoinKey key : Each<List>(UnpackJoin(join).keys) | std::views::transform(UnpackKey)) {
      equalities = lappend(equalities, psprintf("(%s = %s)", Describe(request, key.facts),
                                                Describe(request, key.joined)));
    }
  }
  ShowList(state, "Pushed Join", equalities);
  List* filter = list_difference(request.filter, ListOf(makeBoolConst(true, false)));
  if (filter != NIL) show("Pushed Filter", ListOf(Conjunction(filter)));
  if (request.sets != NIL) {
    show("Pushed Keys", request.keys);
  } else if (state.verbose) {
    show("Columns", that_are_read(request.keys));
  }
  ShowList(state, "Pushed Sets", DescribedSets(request));
  show("Pushed Aggregates", that_are_read(request.outputs));
  if (request.limit != NIL && (request.order != NIL || request.sets == NIL)) {
    show(request.partition_keys != 0 ? "Offered Limit for Each Group" : "Offered Limit",
         AsList(eval_const_expressions(nullptr, AsNode(request.limit))));
  }
  if (request.obstacle != nullptr) ExplainPropertyText("Not Pushed", request.obstacle, &state);
}

void ShowPath(ExplainState& state, const pb::RunReply* report) {
  ExplainPropertyText("Path", report != nullptr ? NameOf(report->path()) : "chosen at execution",
                      &state);
  if (report == nullptr || report->strategy() == pb::STRATEGY_AUTO) return;
  ExplainPropertyText("Strategy", NameOfStrategy(report->strategy()), &state);
  List* steps = NIL;
  for (const std::string& step : report->steps()) steps = lappend(steps, pstrdup(step.c_str()));
  if (list_length(steps) > 1) ShowList(state, "Steps", steps);
}

void ShowWork(ExplainState& state, const pb::RunReply& sum) {
  const pb::WorkStats& work = sum.work();
  const auto count = [&](const char* label, std::uint64_t value) {
    ExplainPropertyUInteger(label, nullptr, value, &state);
  };
  count("Nodes Asked", work.nodes_asked());
  count("Fragments Read", work.fragments_read());
  count("Fragments Skipped", work.fragments_skipped());
  count("Facts Scanned", work.rows_scanned());
  count("Facts Selected", work.rows_selected());
  if (work.cells_read() != 0) count("Participant Sets Read", work.cells_read());
  count("Bytes Read", work.bytes_read());
  count("Hedges", work.hedges());
  count("Retries", work.retries());
  if (sum.cubes_helped()) ExplainPropertyBool("Cubes Helped", true, &state);
  if (sum.shares() != 0) count("Shares", sum.shares());
  if (work.rows_exchanged() != 0) count("Rows Exchanged", work.rows_exchanged());
  if (work.bytes_exchanged() != 0) count("Bytes Exchanged", work.bytes_exchanged());
}

void ShowTimes(ExplainState& state, const pb::RunReply& sum, std::chrono::nanoseconds elapsed) {
  const auto time = [&](const char* label, std::uint64_t microseconds) {
    ExplainPropertyFloat(label, "ms", static_cast<double>(microseconds) / 1000, 3, &state);
  };
  const std::uint64_t total_us = std::chrono::floor<std::chrono::microseconds>(elapsed).count();
  const std::uint64_t remote_us =
      sum.admission_us() + sum.plan_us() + sum.gather_us() + sum.finish_us();
  time("Backend Time", total_us - std::min(total_us, remote_us));
  time("Admission Time", sum.admission_us());
  time("Routing Time", sum.plan_us());
  time("Gather Time", sum.gather_us());
  time("Node Queue Time", sum.work().queue_us());
  time("Node Scan Time", sum.work().scan_us());
  time("Finish Time", sum.finish_us());
}

}  // namespace

const pb::RunReply* Scan::Prediction() const {
  if (!std::ranges::all_of(Each(arguments_), [](Node* argument) { return IsA(argument, Const); })) {
    return nullptr;
  }
  const Snapshot& snapshot = StatementSnapshot();
  return Predict(snapshot, Bound([](const Request& /*count*/) { return false; }));
}

void Scan::Explain(ExplainState& state, List* ancestors, bool shows_arguments) const {
  ShowRequest(state, request_);
  if (arguments_ != NIL && shows_arguments) {
    List* context = set_deparse_context_plan(state.deparse_cxt, node_.ps.plan, ancestors);
    List* texts = NIL;
    for (Node* argument : Each(arguments_)) {
      texts = lappend(texts, psprintf("$%d = %s", list_length(texts) + 1,
                                      deparse_expression(argument, context, true, false)));
    }
    ShowList(state, "Arguments", texts);
  }
  // The path and the work would tell of the hidden facts, and of which labels exist. Predicting the
  // path also evaluates functions of the labels, so it needs the rights that running does.
  StatementSnapshot();
  if (!CheckRights(*node_.ps.state->es_plannedstmt, GetUserId())->empty())
    return ExplainPropertyText("Path", "hidden by a policy", &state);
  if (ReadsLentFacts(*node_.ps.state->es_plannedstmt))
    return ExplainPropertyText("Path", "hidden by a view", &state);
  const bool has_run = totals_ != nullptr && totals_->requests > 0;
  if (request_.sets == NIL) {
    ExplainPropertyText(
        "Path", request_.per_entity || HasGroups(request_) ? "assembly" : "streamed rows", &state);
  } else {
    ShowPath(state, has_run ? &totals_->sum : Prediction());
  }
  if (estimate)
    ExplainPropertyFloat("Estimated Rows to Gateway", nullptr, estimate->rows, 0, &state);
  if (estimate && estimate->is_partial)
    ExplainPropertyText("Estimate Ignores",
                        "outer rows, and subqueries that are large or read facts", &state);
  if (!has_run) return;
  ExplainPropertyUInteger("Rows to Gateway", nullptr, totals_->rows, &state);
  if (totals_->evaluated_inputs != 0)
    ExplainPropertyUInteger("Inputs Evaluated on Gateway", nullptr, totals_->evaluated_inputs,
                            &state);
  const Traffic& traffic = totals_->traffic;
  if (traffic.rows > totals_->rows)
    ExplainPropertyUInteger("Rows of Extra Requests", nullptr, traffic.rows - totals_->rows,
                            &state);
  ExplainPropertyUInteger("Bytes of Answers", nullptr, traffic.received_bytes, &state);
  ExplainPropertyUInteger("Bytes of Requests", nullptr, traffic.sent_bytes, &state);
  List* shares = NIL;
  for (const LimitShare& share : SharesOfLimits(request_, totals_->most_rows, traffic))
    shares = lappend(shares, pstrdup(share.Describe()));
  ShowList(state, "Limits Used", shares);
  ExplainPropertyUInteger("Epoch", nullptr, totals_->epoch, &state);
  ExplainPropertyInteger("Requests", nullptr, totals_->requests, &state);
  ShowWork(state, totals_->sum);
  if (state.timing) ShowTimes(state, totals_->sum, totals_->elapsed);
}

}  // namespace shellcube::postgres
