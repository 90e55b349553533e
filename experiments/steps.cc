// Times typical steps on one thread, over one slice of a million facts: see journal/relations.md.
#include <google/protobuf/text_format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <print>
#include <random>
#include <regex>

#include "fragment/run_builder.h"
#include "query/scanner.h"

namespace shellcube {
namespace {

// Columns: 2 a day, 3 one of four types, 4 one of 240 codes, 5 a serial number, 6 a double.
std::shared_ptr<const query::Slice> MakeSlice(std::size_t entities, double mean_rows) {
  std::mt19937_64 random(1);
  pb::TableSchema schema;
  schema.mutable_entity()->set_type(pb::TYPE_BIGINT);
  pb::Layout layout;
  fragment::Facts facts;
  std::geometric_distribution<std::size_t> count(1 / mean_rows);
  for (std::size_t entity = 0; entity < entities; ++entity) {
    facts.entities.insert(facts.entities.end(), 1 + count(random), 7919 * entity);
  }
  facts.rows = std::min(facts.entities.size(), fragment::kMaxRunRows);
  facts.entities.resize(facts.rows);
  std::uint32_t id = 2;
  for (const std::int64_t members : {4000, 4, 240}) {
    pb::DimensionSchema& dimension = *schema.add_dimensions();
    dimension.set_name(std::to_string(id));
    dimension.add_levels()->set_id(id);
    if (members != 4) layout.add_fragment_by(dimension.name());
    fragment::DimensionFacts& values = facts.dimensions.emplace_back();
    values.levels = {ColumnId{id++}};
    values.paths.resize(1);
    for (std::int64_t label = 0; label < members; ++label) values.paths[0].push_back(label);
    for (std::size_t row = 0; row < facts.rows; ++row) values.members.push_back(random() % members);
  }
  for (const bool is_double : {false, true}) {
    schema.add_measures()->set_id(id);
    schema.mutable_measures()->rbegin()->set_type(is_double ? pb::TYPE_DOUBLE : pb::TYPE_BIGINT);
    Column& column = facts.measures.emplace_back(ColumnId{id++}, is_double).column;
    for (std::size_t row = 0; row < facts.rows; ++row) {
      column.push_back(is_double ? EncodeDouble(static_cast<double>(random() % 1000) / 10)
                                 : row * 1000);
    }
  }
  const std::string run = BuildRun(schema, layout, fragment::Concatenate(schema, {&facts, 1}));
  return query::Slice::Open({fragment::Run::Open(Bytes::Own(run)).value()}).value();
}

// $n is a column, &n a column of doubles, ^n one of step 0 from within a join, and #n a constant.
// The cuboid counts the rows and entities, and takes the greatest of the last step's column `last`.
struct Case {
  std::string name;
  int last;
  std::string steps;
};

const std::vector<Case> kCases{
    {"scan", 0, "steps { scan { columns $2 } }"},
    {"group", 0,
     "steps { scan { columns $2 } } steps { inputs: 0 group { calls { function: MIN args $0 } } }"},
    {"distinct", 0, "steps { scan { columns $4 } } steps { inputs: 0 group { keys $0 } }"},
    {"lag", 2, R"(steps { scan { columns $2 columns $5 } }
        steps { inputs: 0 window { order { value $0 } order { value $1 } calls { function: LAG args $0 args #1 } } })"},
    {"first", 1, R"(steps { scan { columns $2 columns $4 } }
        steps { inputs: 0 limit { order { value $0 } count: 1 } })"},
    {"median", 0, R"(steps { scan { columns &6 } }
        steps { inputs: 0 group { calls { function: PERCENTILE_CONT fraction: 0.5 args &0 } } })"},
    {"slope", 0, R"(steps { scan { columns &6 columns $2 } }
        steps { inputs: 0 group { calls { function: COMOMENT args &0 args { op: TO_DOUBLE is_double: true args $1 } } } })"},
    {"sum_doubles", 0,
     R"(steps { scan { columns &6 } } steps { inputs: 0 group { calls { function: SUM args &0 } } })"},
    {"range", 1, R"(steps { scan { columns $2 } }
        steps { inputs: 0 window { order { value $0 } calls { function: COUNT frame { start: -90 end: 0 } } } })"},
    {"eras", 2, R"(steps { scan { columns $3 columns $2 columns $5 } }
        steps { inputs: 0 window { partition $0 order { value $1 } order { value $2 }
            calls { function: MAX args { op: ADD args $1 args #30 } frame { unit: ROWS end: -1 } } } }
        steps { inputs: 1 window { partition $0 order { value $1 } order { value $2 }
            calls { function: SUM args { op: LESS args $3 args $1 } frame { end: 0 } } } }
        steps { inputs: 2 group { keys $0 keys $4 calls { function: MIN args $1 } } })"},
    {"left_join", 2,
     R"(steps { scan { table: 1 columns $2 } } steps { scan { columns $2 columns $5 } }
        steps { inputs: [0, 1] join { kind: LEFT condition { op: LESS args $0 args $1 } } })"},
    {"anti_join", 0, R"(steps { scan { table: 1 columns $2 } }
        steps { scan { filter { op: IN_SET args $4 set { bounds: [0, 9] } } } }
        steps { inputs: [0, 1] join { kind: ANTI } })"},
    {"subquery", 1, R"(steps { scan { table: 1 columns $2 } } steps { scan { columns $2 } }
        steps { inputs: 1 filter { condition { op: LESS args $0 args ^0 } } }
        steps { inputs: 2 group { keeps_empty: true calls { function: COUNT } } }
        steps { inputs: [0, 3] join { kind: SINGLE } })"},
    {"self_join", 0, R"(steps { scan { columns $2 } }
        steps { inputs: [0, 0] join { kind: SEMI condition { op: AND args { op: LESS args $0 args $1 }
            args { op: LESS args $1 args { op: ADD args $0 args #30 } } } } })"},
    {"equal_keys", 0, R"(steps { scan { columns $2 columns $4 } }
        steps { inputs: [0, 0] join { keys { left $1 right $1 } condition { op: LESS args $0 args $2 } } })"},
    {"series", 2, R"(steps { scan { table: 1 columns $3 columns $2 } }
        steps { inputs: 0 series { start $0 stop #9 step: 1 } })"},
    {"code_list", 1, R"(steps { scan { columns $4 } }
        steps { values { rows: 6 columns { values: [1, 30, 60, 90, 120, 150] } } }
        steps { inputs: [0, 1] join { condition { op: AND args { op: LESS args $1 args $0 }
            args { op: LESS args $0 args { op: ADD args $1 args #9 } } } } })"},
};

pb::Cuboid CuboidOf(const Case& one) {
  std::string text = std::format(
      "grain: STEPS {} sets {{ aggregates: [0, 1, 2] }} aggregates {{ function: COUNT }} "
      "aggregates {{ function: COUNT_ENTITIES }} aggregates {{ function: MAX args ${} }}",
      one.steps, one.last + 2);
  for (const auto& [mark, op] : {std::pair{"\\$", "COLUMN"},
                                 {"&", "COLUMN is_double: true"},
                                 {"\\^", "OUTER"},
                                 {"#", "CONSTANT"}}) {
    text = std::regex_replace(text, std::regex(std::string(mark) + "([0-9]+)"),
                              std::format("{{ op: {} value: $1 }}", op));
  }
  pb::Cuboid cuboid;
  SC_CHECK(google::protobuf::TextFormat::ParseFromString(text, &cuboid));
  return cuboid;
}

int Main(int argc, char** argv) {
  CLI::App app("Prints the least CPU time for each fact of the larger table, in nanoseconds.");
  std::string only;
  double mean_rows = 7;
  int repeats = 15;
  app.add_option("case", only);
  app.add_option("--rows", mean_rows, "For each entity, on average");
  app.add_option("--repeats", repeats);
  CLI11_PARSE(app, argc, argv);

  const auto entities = static_cast<std::size_t>(1e6 / mean_rows);
  const std::array tables{MakeSlice(entities, mean_rows), MakeSlice(entities * 9 / 10, 1.0001)};
  for (const Case& one : kCases) {
    if (!only.empty() && only != one.name) continue;
    const pb::Cuboid cuboid = CuboidOf(one);
    query::relation::Sources sources;
    for (const auto& name : query::relation::SourcesOf(cuboid)) {
      sources.slices.push_back({tables[name.table]});
    }
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int i = 0; i < repeats; ++i) {
      const std::clock_t start = std::clock();
      query::Scanner scanner(query::PlanScan(cuboid).value(), std::size_t{1} << 30);
      SC_CHECK(scanner.Scan(sources, std::atomic(false)));
      least = std::min(least, std::clock() - start);
    }
    std::print("{} {:.1f}  ", one.name, 1e9 / CLOCKS_PER_SEC * least / tables[0]->rows());
  }
  std::println("");
  return 0;
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) { return shellcube::Main(argc, argv); }
