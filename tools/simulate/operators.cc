#include "simulate/operators.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <fstream>

#include "cluster/placement/membership.h"
#include "cluster/rights/users.h"
#include "cluster/transfer/optimize.h"
#include "cluster/transfer/shape_logs.h"
#include "load/commit/tables.h"
#include "load/erasure/erase.h"
#include "load/load.h"
#include "schema/schema.h"
#include "simulate/report.h"

namespace shellcube::simulate {
namespace {

using load::Session;

constexpr std::string_view kSchema = R"(
table = "{}"
entity = "person {}"
measures = ["cost bigint"]
[dimensions]
time = ["night integer"]
place = ["site text"]
diagnosis = ["code integer"]
)";
constexpr std::string_view kOtherSchema = R"(
table = "{}"
measures = ["cost bigint", {}]
[dimensions]
place = ["site text"]
)";

std::string BatchOf(int night) { return std::format("night-{}", night); }

template <class T>
Result<Epoch> NoEpoch(const Result<T>& outcome) {
  if (outcome) return Epoch();
  return std::unexpected(outcome.error());
}

pb::TableSchema Parse(const std::string& toml) {
  return schema::ParseSchema(toml, "the schema").value();
}

pb::TableSchema OtherSchema(bool has_dose) {
  return Parse(std::format(kOtherSchema, kOtherTable, has_dose ? R"("dose bigint")" : ""));
}

// Adds the object, or else removes it.
Intent Toggling(const std::string& object, bool adds) {
  return {.name = (adds ? "add " : "remove ") + object,
          .edit =
              [=](Model& model) {
                model.objects.erase(object);
                if (adds) model.objects.insert(object);
                if (!model.objects.contains(kOtherTable)) model.objects.erase("dose");
              },
          .is_done = [=](const Model& model) { return model.objects.contains(object) == adds; }};
}

}  // namespace

std::string Operators::Schema() const {
  return std::format(kSchema, kTable, has_text_ids_ ? "text" : "bigint");
}

bool Operators::Lacks(const std::string& object) const {
  return !referee_.latest().model.objects.contains(object);
}

void Operators::CreateTable() {
  const auto create = [&](const Session& session) -> Result<Epoch> {
    SC_TRY(load::CreateTable(session, Parse(Schema())));
    table_ = SC_TRY(session.FindTable(kTable));
    return Epoch();
  };
  Give(world_.operators.front(), {.intent = {.name = "create"}, .run = create});
  if (!OneIn(4)) Give(world_.operators.front(), Load());
}

void Operators::Work(Machine& machine, const bool& is_over) {
  while (!is_over && !Wait(&is_over, Now() + Between(longest_rest_ / 30, longest_rest_))) {
    Give(machine, AnyCommand());
  }
}

void Operators::Give(Machine& machine, const Command& command) {
  const std::string& name = command.intent.name;
  const auto run = [&](const Session& session) -> Status {
    spdlog::info("COMMAND: {}", name);
    referee_.Begin(command.intent);
    const Status outcome = command.run(session).transform(
        [&](Epoch epoch) { referee_.NoteSeen(std::to_underlying(epoch)); });
    if (outcome) spdlog::info("DONE: {}", name);
    referee_.End(outcome);
    return outcome;
  };
  for (Status outcome; !(outcome = world_.RunCommand(machine, run)); Sleep(Between(100ms, 5s))) {
    const Error& error = outcome.error();
    spdlog::info("'{}' failed: {}", name, error.cause);
    if (std::ranges::contains(command.harmless, error.sqlstate)) break;
    Require(load::IsPassing(error) || error.Is(code::kDiskFull) ||
                error.Is(code::kOutcomeUnknown) || error.Is(code::kOvertaken),
            "'{}' failed for good, with {}: {}", name, error.sqlstate, error.cause);
  }
  ++report->commands;
  command.afterwards();
}

Operators::Command Operators::AnyCommand() {
  switch (Below(15)) {
    case 0:
    case 1:
      return Withdraw();
    case 2:
      return nights_.empty() ? Load() : RetractBatch();
    case 3:
      return RetractWhere();
    case 4:
      return ChangeReleases();
    case 5:
      return ChangeNodes();
    case 6:
      return Optimize();
    case 7:
      return ChangeNulls();
    case 8:
      return Lacks(kOtherTable) || OneIn(3) ? ChangeOtherTable() : ChangeColumn();
    case 9:
      return ChangeUser();
    default:
      return Load();
  }
}

int Operators::TakeNight() {
  const int night = AnyOf(nights_);
  std::erase(nights_, night);
  return night;
}

Operators::Command Operators::Load() {
  const int night = ++last_name_;
  load::LoadRequest request{.table = kTable,
                            .batch = BatchOf(night),
                            .paths = {BatchOf(night) + ".csv"},
                            .read = {.may_have_totals = false},
                            .skip_withdrawn = true};
  std::vector<Fact> facts(1 + Below(6));
  std::ofstream file(request.paths.front());
  file << "person,night,site,code,cost\n";
  for (Fact& fact : facts) {
    fact = {1 + Below(people_), night, Below(2 + night), 1 + Below(kCodes),
            1'000'001 + Below(8'000'000)};
    file << std::format("{},{},s{},{},{}\n", fact.person, night, fact.site, fact.code, fact.cost);
  }
  const int replaced = !nights_.empty() && OneIn(6) ? TakeNight() : 0;
  const bool is_by_key = replaced == 0 && OneIn(6);
  if (replaced != 0) request.replace = BatchOf(replaced);
  if (is_by_key) request.replace_by = {"person", "code"};

  const auto edit = [=](Model& model) {
    Require(model.nights.insert(night).second, "night {} was loaded twice", night);
    std::erase_if(model.facts, [&](const Fact& old) {
      const auto has_key = [&](const Fact& fact) {
        return fact.person == old.person && fact.code == old.code;
      };
      return old.night == replaced || (is_by_key && std::ranges::any_of(facts, has_key));
    });
    for (const Fact& fact : facts) {
      if (!model.withdrawn.contains(fact.person)) model.facts.push_back(fact);
    }
  };
  const std::string over = is_by_key ? "its keys" : replaced != 0 ? request.replace : "nothing";
  return {.intent = {.name = std::format("load {} over {}", request.batch, over),
                     .commits = Intent::Commits::kOneEpoch,
                     .order = is_by_key ? cluster::Order::kOverrides : cluster::Order::kAdds,
                     .edit = edit,
                     .is_done = [=](const Model& model) { return model.nights.contains(night); }},
          .run = [request](const Session& session) -> Result<Epoch> {
            load::LoadProgress progress;
            return Epoch{SC_TRY(load::Load(session, request, progress)).batch.epoch()};
          },
          .afterwards = [=, this] { nights_.push_back(night); }};
}

Operators::Command Operators::Withdraw() {
  const int person = 1 + Below(people_);
  const auto edit = [=](Model& model) {
    const auto is_theirs = [=](const Fact& fact) { return fact.person == person; };
    model.withdrawn.insert(person);
    std::erase_if(model.facts, is_theirs);
    for (auto& [name, facts] : model.releases) std::erase_if(facts, is_theirs);
  };
  return {
      .intent = {.name = std::format("withdraw {}", person),
                 .edit = edit,
                 .is_done = [=](const Model& model) { return model.withdrawn.contains(person); }},
      .run = [=, this](const Session& session) -> Result<Epoch> {
        const std::int64_t key =
            SC_TRY(load::KeyOf(table_.schema().entity(), std::to_string(person)));
        return SC_TRY(load::Withdraw(session, TableId{table_.id()}, {.keys = {key}})).epoch;
      }};
}

Operators::Command Operators::RetractBatch() {
  const int night = TakeNight();
  return Retract({.batch = BatchOf(night)}, [=](const Fact& fact) { return fact.night == night; });
}

Operators::Command Operators::RetractWhere() {
  const int code = 1 + Below(kCodes);
  return Retract({.condition = std::format("code = {}", code)},
                 [=](const Fact& fact) { return fact.code == code; });
}

Operators::Command Operators::Retract(const load::Retractee& what,
                                      const std::function<bool(const Fact&)>& matches) {
  const auto is_left = [matches, earlier = referee_.latest().model.nights](const Fact& fact) {
    return matches(fact) && earlier.contains(fact.night);
  };
  const auto is_done = [=](const Model& model) {
    return std::ranges::none_of(model.facts, is_left);
  };
  return {
      .intent = {.name = std::format("retract {}{}", what.batch, what.condition),
                 .order = what.batch.empty() ? cluster::Order::kOverrides : cluster::Order::kAny,
                 .edit = [=](Model& model) { std::erase_if(model.facts, matches); },
                 .is_done = is_done},
      .run = [=, this](const Session& session) -> Result<Epoch> {
        return SC_TRY(load::Retract(session, TableId{table_.id()}, what)).epoch;
      }};
}

Operators::Command Operators::ChangeReleases() {
  const std::string name = std::format("release-{}", Below(3));
  const auto has_it = [=](const Model& model) { return model.releases.contains(name); };
  if (has_it(referee_.latest().model)) {
    return {
        .intent = {.name = "drop " + name,
                   .edit = [=](Model& model) { model.releases.erase(name); },
                   .is_done = std::not_fn(has_it)},
        .run = [=](const Session& session) { return NoEpoch(load::DropRelease(session, name)); },
        .harmless = {code::kNotFound}};
  }
  return {
      .intent = {.name = "create " + name,
                 .edit = [=](Model& model) { model.releases.emplace(name, model.facts); },
                 .is_done = has_it},
      .run =
          [=](const Session& session) { return NoEpoch(load::CreateRelease(session, name, {})); },
      .harmless = {code::kDuplicate}};
}

// No fact has that cost.
Operators::Command Operators::ChangeNulls() {
  const bool adds = Lacks("nulls");
  Intent intent = Toggling("nulls", adds);
  intent.order = cluster::Order::kOverrides;
  const pb::TableSchema wanted = Parse(Schema() + (adds ? "[nulls]\ncost = ['-1']" : ""));
  return {.intent = std::move(intent), .run = [=](const Session& session) {
            return NoEpoch(load::AlterTable(session, wanted, {}));
          }};
}

Operators::Command Operators::ChangeOtherTable() {
  const bool adds = Lacks(kOtherTable);
  const auto run = [=](const Session& session) {
    return adds ? NoEpoch(load::CreateTable(session, OtherSchema(false)))
                : load::DropTable(session, kOtherTable);
  };
  return {.intent = Toggling(kOtherTable, adds),
          .run = run,
          .harmless = {adds ? code::kDuplicate : code::kNotFound}};
}

Operators::Command Operators::ChangeColumn() {
  const bool adds = Lacks("dose");
  std::vector<pb::ColumnChange> changes;
  if (!adds) changes.emplace_back().set_from("dose");
  const auto run = [=](const Session& session) {
    return NoEpoch(load::AlterTable(session, OtherSchema(adds), changes));
  };
  return {.intent = Toggling("dose", adds), .run = run, .harmless = {code::kNotFound}};
}

Operators::Command Operators::ChangeUser() {
  const bool adds = Lacks("ann");
  const auto edit = [=](pb::Access& access, const pb::State&) {
    access.clear_users();
    if (adds) access.add_users()->set_name("ann");
    return Status();
  };
  return {.intent = Toggling("ann", adds), .run = [=](const Session& session) {
            return NoEpoch(cluster::EditAccess(session.cluster, edit));
          }};
}

Operators::Command Operators::Optimize() {
  const auto run = [id = TableId{table_.id()}](const Session& session) {
    const cluster::OptimizeOptions options{
        .change = session.Options("new cuboids", id, pb::TABLE_LOCK_LEARN),
        .needs_repair = [] { return false; },
        .on_round = [](const auto&) {}};
    const auto log = cluster::CollectShapes(session.config, session.cluster.network(), id);
    cluster::OptimizeProgress progress;
    return NoEpoch(cluster::Optimize(session.cluster, options, log.shapes, progress));
  };
  return {.intent = {.name = "optimize", .commits = Intent::Commits::kLayouts}, .run = run};
}

Operators::Command Operators::ChangeNodes() {
  const cluster::Member& node = OneIn(2) ? world_.nodes.back().member : AnyOf(world_.nodes).member;
  const pb::Node* known = cluster::FindNode(referee_.latest().snapshot.state, NodeId{node.id});
  if (known == nullptr || known->draining()) {
    return {.intent = {.name = "add " + node.name}, .run = [&node](const Session& session) {
              return NoEpoch(cluster::AddNodes(session.cluster, {&node, 1}, false));
            }};
  }
  return {.intent = {.name = "drain " + node.name},
          .run =
              [&node](const Session& session) {
                return NoEpoch(cluster::DrainNodes(session.cluster, {&node.name, 1}));
              },
          .harmless = {code::kInvalid}};
}

}  // namespace shellcube::simulate
