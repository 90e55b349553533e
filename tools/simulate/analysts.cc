#include "simulate/analysts.h"

#include <spdlog/spdlog.h>

#include <array>
#include <format>

#include "cluster/snapshots.h"
#include "cluster/witness/witness_client.h"
#include "query/cuboid/answer.h"
#include "schema/schema.h"
#include "simulate/report.h"

namespace shellcube::simulate {
namespace {

// In a PostgreSQL backend's place.
class Backend final : public gateway::Waiter {
 public:
  [[nodiscard]] std::function<void()> Waker() const override {
    return [is_woken = is_woken_] {
      *is_woken = true;
      Wake(is_woken.get());
    };
  }

  Status Wait(Clock::time_point deadline) override {
    if (!*is_woken_) simulate::Wait(is_woken_.get(), deadline.time_since_epoch());
    *is_woken_ = false;
    return {};
  }

 private:
  const std::shared_ptr<bool> is_woken_ = std::make_shared<bool>();
};

// SELECT key, count(*), sum(cost), max(cost) or count(DISTINCT person) ... [WHERE code = C] GROUP
// BY key
struct Question {
  std::string_view key;
  int Fact::* field = nullptr;
  bool counts_people = false;
  int code = 0;
};
using Rows = std::map<std::string, std::array<std::int64_t, 3>>;

Question AnyQuestion() {
  constexpr std::array<Question, 3> kQuestions = {
      {{"night", &Fact::night}, {"site", &Fact::site}, {"code", &Fact::code}}};
  Question question = AnyOf(kQuestions);
  question.counts_people = OneIn(3);
  if (OneIn(2)) question.code = 1 + Below(kCodes);
  return question;
}

ColumnId IdOf(const gateway::TableView& table, std::string_view column) {
  return schema::FindColumn(table.table->schema(), column).value().id();
}

pb::Cuboid CuboidOf(const Question& question, const gateway::TableView& table) {
  const auto refer = [&](pb::Expr* expr, std::string_view column) {
    expr->set_op(pb::Expr::COLUMN);
    expr->set_value(std::to_underlying(IdOf(table, column)));
  };
  pb::Cuboid cuboid;
  refer(cuboid.add_keys(), question.key);
  if (question.code != 0) {
    pb::Expr& filter = *cuboid.mutable_filter();
    filter.set_op(pb::Expr::IN_SET);
    refer(filter.add_args(), "code");
    for (int end = 0; end < 2; ++end) filter.mutable_set()->add_bounds(question.code);
  }
  pb::GroupingSet& set = *cuboid.add_sets();
  set.add_keys(0);
  using pb::Aggregate;
  for (const auto function :
       {Aggregate::COUNT, Aggregate::SUM,
        question.counts_people ? Aggregate::COUNT_ENTITIES : Aggregate::MAX}) {
    set.add_aggregates(cuboid.aggregates_size());
    Aggregate& aggregate = *cuboid.add_aggregates();
    aggregate.set_function(function);
    if (function == Aggregate::SUM || function == Aggregate::MAX)
      refer(aggregate.add_args(), "cost");
  }
  return cuboid;
}

Rows RowsOf(const Question& question, const gateway::TableView& table, const Bytes& encoded) {
  const query::AnswerTable answer = query::DecodeAnswer(encoded.view).value().tables.at(0);
  const auto& sites = table.dictionary->dictionary.column(IdOf(table, "site"));
  Rows rows;
  for (std::size_t row = 0; row < answer.rows; ++row) {
    const std::int64_t key = answer.keys[0].values[row];
    rows[question.key == "site" ? sites.Label(key).substr(1) : std::to_string(key)] = {
        answer.aggregates[0].column.values[row],
        static_cast<std::int64_t>(answer.aggregates[1].wide[row]),
        answer.aggregates[2].column.values[row]};
  }
  Require(rows.size() == answer.rows, "an answer has one {} twice", question.key);
  return rows;
}

Rows Expected(const Question& question, const std::vector<Fact>& facts) {
  Rows rows;
  std::set<std::pair<int, int>> people;
  for (const Fact& fact : facts) {
    if (question.code != 0 && fact.code != question.code) continue;
    auto& [count, sum, third] = rows[std::to_string(fact.*question.field)];
    ++count;
    sum += fact.cost;
    const bool is_new = people.emplace(fact.*question.field, fact.person).second;
    third = question.counts_people ? third + (is_new ? 1 : 0) : std::max(third, fact.cost);
  }
  return rows;
}

std::string Print(const Rows& rows) {
  std::string text;
  for (const auto& [key, row] : rows)
    text += std::format("({}: {} {} {})", key, row[0], row[1], row[2]);
  return text;
}

}  // namespace

Status Analysts::Ask(bool scans) {
  const Result<gateway::ViewPtr> view = Begin();
  if (!view) CheckEpochIsKnown();
  return Query(SC_TRY(view), scans);
}

void Analysts::HoldTransaction() {
  // A pin rests on a lease, so a gateway that is kept from the catalog may lose it.
  const auto is_owed = [this, since = Now() - cluster::kPinLifetime] {
    return !faults_.WasHindered(machine_, since);
  };
  const Result<gateway::ViewPtr> view = Begin();
  if (!view) return;
  spdlog::info("a transaction pins version {}", (*view)->state().version());
  const auto unpin =
      referee_.Pin(referee_.VersionOf((*view)->snapshot()->root),
                   [&, &self = Process::Current()] { return !self.is_dead() && is_owed(); });
  for (int statements = 0; statements < 2; ++statements) {
    Sleep(Between(3s, 25s));
    std::ignore = Query(*view, OneIn(2));
  }
  spdlog::info("the transaction ends");
  unpin();
}

Result<gateway::ViewPtr> Analysts::Begin() {
  const std::uint64_t seen = referee_.seen_epoch();
  Backend backend;
  const auto slot = std::make_shared<Backend::Slot<gateway::ViewPtr>>(backend);
  coordinator_.Pin([slot](Result<gateway::ViewPtr> view) { slot->Fill(std::move(view)); });
  gateway::ViewPtr view = SC_TRY(backend.Take(*slot));
  const std::uint64_t epoch = referee_.VersionOf(view->snapshot()->root).snapshot.root.epoch();
  Require(epoch >= seen, "a statement read epoch {} after epoch {} was seen", epoch, seen);
  referee_.NoteSeen(epoch);
  return view;
}

Status Analysts::Query(const gateway::ViewPtr& view, bool scans) {
  const pb::Table* table = cluster::FindTable(view->state(), kTable);
  if (table == nullptr) return {};
  const Model& model = referee_.VersionOf(view->snapshot()->root).model;
  const Question question = AnyQuestion();
  pb::RunRequest request;
  request.set_table(table->id());
  request.set_statement(Random());
  request.set_avoid_cubes(scans);
  request.set_use_result_cache(!scans && OneIn(3));
  gateway::ViewPtr read = view;
  const std::vector<Fact>* facts = &model.facts;
  if (!model.releases.empty() && OneIn(3)) {
    const auto& [name, released] = AnyOf(model.releases);
    request.set_named_release(name);
    read = view->OfRelease(name).value();
    facts = &released;
  }
  const gateway::TableView& source = *read->FindTable(table->id());
  *request.mutable_cuboid() = CuboidOf(question, source);

  Backend backend;
  pb::RunReply reply;
  const Result<Bytes> answer = coordinator_.Run(read, request, backend, reply);
  if (!answer) {
    spdlog::info("a query failed: {}", answer.error().cause);
    Require(answer.error().Is(code::kUnavailable), "a query failed with {}: {}",
            answer.error().sqlstate, answer.error().cause);
  }
  const Rows rows = RowsOf(question, source, SC_TRY(answer));
  if (const Rows expected = Expected(question, *facts); rows != expected) {
    Stop(std::format("a wrong answer by {} at version {} {}, from {}: {} and not {}", question.key,
                     view->state().version(), request.named_release(),
                     pb::QueryPath_Name(reply.path()), Print(rows), Print(expected)));
  }
  spdlog::debug("an answer came from {}", pb::QueryPath_Name(reply.path()));
  ++report->answers;
  return {};
}

// Commits may have to wait, but queries on the last epoch go on.
void Analysts::CheckEpochIsKnown() {
  const Time steady_since = faults_.last_change();
  if (Now() < steady_since + 2s || !IsEpochOwed()) return;
  const auto root = coordinator_.cluster().witnesses().Run(cluster::Inquiry::Kind::kQuery, 2s);
  if (!root && IsEpochOwed() && faults_.last_change() == steady_since) {
    Stop("queries have stopped although a read quorum is up: " + root.error().cause);
  }
}

// docs/internals/epochs.md has the one exception: a version that may or may not be published.
bool Analysts::IsEpochOwed() const {
  const auto is_up = [&](std::uint32_t id) {
    const Machine& node = world_.nodes[id];
    return node.is_running() && node.disk.is_well() && auto(node.is_ready)();
  };
  const auto can_be_read = [&](const auto& witnesses) {
    return witnesses.empty() ||
           std::ranges::count_if(witnesses, is_up) >= cluster::ReadQuorum(witnesses.size());
  };
  const auto is_clear = [&](const Machine& node) {
    const pb::Root root = referee_.RecordOf(node.member.id);  // NOLINT(*-copy-*): is_up may yield.
    if (root.version() < referee_.latest().snapshot.root.version()) return true;
    return root.endorsed() == 0 && can_be_read(root.witnesses()) &&
           can_be_read(root.outgoing_witnesses());
  };
  return Links::All().are_sound() && std::ranges::all_of(world_.nodes, is_clear);
}

}  // namespace shellcube::simulate
