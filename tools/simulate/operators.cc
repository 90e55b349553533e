#include "simulate/operators.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <fstream>

#include "cluster/placement/membership.h"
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

std::string BatchOf(int night) { return std::format("night-{}", night); }

// `harmless` is the refusal that a repeat, or another operator's command, may rightly bring.
template <class T>
Result<Epoch> NoEpoch(const Result<T>& outcome, std::string_view harmless = {}) {
  if (outcome || outcome.error().Is(harmless)) return Epoch();
  return std::unexpected(outcome.error());
}

}  // namespace

void Operators::CreateTable() {
  const std::string toml = std::format(kSchema, kTable, has_text_ids_ ? "text" : "bigint");
  const auto create = [&](const Session& session) -> Result<Epoch> {
    SC_TRY(load::CreateTable(session, SC_TRY(schema::ParseSchema(toml, "the schema"))));
    table_ = SC_TRY(session.FindTable(kTable));
    return Epoch();
  };
  Give(world_.operators.front(), {.name = "create", .run = create});
  if (!OneIn(4)) Give(world_.operators.front(), Load());
}

void Operators::Work(Machine& machine, const bool& is_over) {
  while (!is_over && !Wait(&is_over, Now() + Between(longest_rest_ / 30, longest_rest_))) {
    Give(machine, AnyCommand());
  }
}

void Operators::Give(Machine& machine, const Command& command) {
  const auto run = [&](const Session& session) -> Status {
    spdlog::info("COMMAND: {}", command.name);
    referee_.Intend(command.edit);
    referee_.NoteSeen(std::to_underlying(SC_TRY(command.run(session))));
    spdlog::info("DONE: {}", command.name);
    Require(command.is_done(referee_.latest().model), "'{}' succeeded, and is not published",
            command.name);
    return {};
  };
  for (Status outcome; !(outcome = world_.RunCommand(machine, run)); Sleep(Between(100ms, 5s))) {
    spdlog::info("'{}' failed: {}", command.name, outcome.error().cause);
    Require(load::IsPassing(outcome.error()) || outcome.error().Is(code::kDiskFull),
            "'{}' failed for good, with {}: {}", command.name, outcome.error().sqlstate,
            outcome.error().cause);
  }
  ++report->commands;
  command.afterwards();
}

Operators::Command Operators::AnyCommand() {
  switch (Below(11)) {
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
  return {.name = std::format("load {} over {}", request.batch,
                              is_by_key       ? "its keys"
                              : replaced != 0 ? request.replace
                                              : "nothing"),
          .run = [request](const Session& session) -> Result<Epoch> {
            load::LoadProgress progress;
            return Epoch{SC_TRY(load::Load(session, request, progress)).batch.epoch()};
          },
          .edit = edit,
          .is_done = [=](const Model& model) { return model.nights.contains(night); },
          .afterwards = [=, this] { nights_.push_back(night); }};
}

Operators::Command Operators::Withdraw() {
  const int person = 1 + Below(people_);
  const auto is_theirs = [=](const Fact& fact) { return fact.person == person; };
  return {.name = std::format("withdraw {}", person),
          .run = [=, this](const Session& session) -> Result<Epoch> {
            const std::int64_t key =
                SC_TRY(load::KeyOf(table_.schema().entity(), std::to_string(person)));
            return SC_TRY(load::Withdraw(session, TableId{table_.id()}, {&key, 1})).epoch;
          },
          .edit =
              [=](Model& model) {
                model.withdrawn.insert(person);
                std::erase_if(model.facts, is_theirs);
                for (auto& [name, facts] : model.releases) std::erase_if(facts, is_theirs);
              },
          .is_done = [=](const Model& model) { return model.withdrawn.contains(person); }};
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
  return {
      .name = std::format("retract {}{}", what.batch, what.condition),
      .run = [=, this](const Session& session) -> Result<Epoch> {
        return SC_TRY(load::Retract(session, TableId{table_.id()}, what)).epoch;
      },
      .edit = [=](Model& model) { std::erase_if(model.facts, matches); },
      .is_done = [=](const Model& model) { return std::ranges::none_of(model.facts, is_left); }};
}

Operators::Command Operators::ChangeReleases() {
  if (!releases_.empty() && OneIn(2)) {
    const std::string name = AnyOf(releases_);
    std::erase(releases_, name);
    return {.name = "drop " + name,
            .run =
                [=](const Session& session) {
                  return NoEpoch(load::DropRelease(session, name), code::kNotFound);
                },
            .is_done = [=](const Model& model) { return !model.releases.contains(name); }};
  }
  const std::string name = std::format("release-{}", ++last_name_);
  return {.name = "create " + name,
          .run =
              [=](const Session& session) {
                return NoEpoch(load::CreateRelease(session, name, {}), code::kDuplicate);
              },
          .is_done = [=](const Model& model) { return model.releases.contains(name); },
          .afterwards = [=, this] { releases_.push_back(name); }};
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
  return {.name = "optimize", .run = run};
}

Operators::Command Operators::ChangeNodes() {
  const cluster::Member& node = OneIn(2) ? world_.nodes.back().member : AnyOf(world_.nodes).member;
  const pb::Node* known = cluster::FindNode(referee_.latest().snapshot.state, NodeId{node.id});
  if (known == nullptr || known->draining()) {
    return {.name = "add " + node.name, .run = [&node](const Session& session) {
              return NoEpoch(cluster::AddNodes(session.cluster, {&node, 1}, false));
            }};
  }
  return {.name = "drain " + node.name, .run = [&node](const Session& session) {
            return NoEpoch(cluster::DrainNodes(session.cluster, {&node.name, 1}), code::kInvalid);
          }};
}

}  // namespace shellcube::simulate
