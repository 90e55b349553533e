// Solves tops of six to eight keys over a large table of a few of the benchmark's dimensions, as a
// cluster with a merge tree would, and tells the CPU time and the bytes that each step takes.

#include <absl/strings/str_join.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <map>
#include <print>
#include <ranges>

#include "base/cache.h"
#include "base/parallel.h"
#include "fragment/run_builder.h"
#include "generate/rows.h"
#include "query/cuboid/building.h"
#include "query/cuboid/screen.h"
#include "query/plan/solve.h"
#include "query/scanner.h"
#include "recorded.h"
#include "schema/schema.h"

namespace shellcube {
namespace {

constexpr std::size_t kSlicesOfANode = 10;
constexpr std::size_t kFactsOfANode = 3'750'000;
constexpr std::size_t kThreads = 4;

struct Options {
  std::filesystem::path folder;  // The runs are kept here.
  std::size_t nodes = 3;
  std::size_t branch = 16;
  std::uint64_t seed = 1;
  int statements = 40;
  bool shuffled = false;
};

// Every fourth dimension of the first hundred, and those that lead them.
generate::Shape NarrowShape(const generate::Shape& whole) {
  std::vector<bool> is_kept(whole.dimensions.size());
  for (std::size_t index = 100; index-- > 0;) {
    if (index % 4 != 2 && !is_kept[index]) continue;
    is_kept[index] = true;
    if (const auto leader = whole.dimensions[index].leader) is_kept[*leader] = true;
  }
  generate::Shape shape;
  std::vector<std::size_t> places(is_kept.size());
  for (std::size_t index = 0; index < is_kept.size(); ++index) {
    if (!is_kept[index]) continue;
    shape.declared.push_back(places[index] = shape.dimensions.size());
    auto& leader = shape.dimensions.emplace_back(whole.dimensions[index]).leader;
    if (leader) leader = places[*leader];
  }
  shape.measures = {whole.measures[1]};
  shape.measures[0].leader = 0;
  return shape;
}

fragment::Facts FactsOf(const pb::TableSchema& schema, const generate::Rows& rows) {
  fragment::Facts facts{.rows = rows.Size(), .entities = rows.participant_ids};
  for (const auto& [declared, dimension, leaves] :
       std::views::zip(schema.dimensions(), rows.shape->dimensions, rows.leaves)) {
    fragment::DimensionFacts& own = facts.dimensions.emplace_back();
    for (const auto& [column, level] : std::views::zip(declared.levels(), dimension.levels)) {
      own.levels.push_back(ColumnId{column.id()});
      Column& path = own.paths.emplace_back();
      path.push_back({});
      for (const int label : level.label_of_leaf) path.push_back(label < 0 ? Value() : label);
    }
    for (const int leaf : leaves) own.members.push_back(leaf + 1);
  }
  Column& values = facts.measures.emplace_back(ColumnId{schema.measures(0).id()}).column;
  for (const double value : rows.measures[0]) {
    values.push_back(std::isnan(value) ? Value() : static_cast<std::int64_t>(value));
  }
  return fragment::Concatenate(schema, {&facts, 1});
}

class Cluster {
 public:
  explicit Cluster(const Options& options)
      : options_(options),
        shape_(NarrowShape(generate::Biobank(options.shuffled ? generate::ShapeName::kShuffled
                                                              : generate::ShapeName::kOrdered))),
        schema_(schema::ParseSchema(SchemaToml(shape_), "generated").value()),
        slices_(options.nodes * kSlicesOfANode) {
    layout_.set_planned_rows(options.nodes * kFactsOfANode);
    layout_.mutable_values()->resize(schema::kMaxColumns, 1);
    for (const auto& [declared, own] : std::views::zip(schema_.dimensions(), shape_.dimensions)) {
      for (const auto& [column, level] : std::views::zip(declared.levels(), own.levels)) {
        layout_.set_values(static_cast<int>(column.id()), level.labels.size() + 1);
      }
    }
  }

  Status Open() {
    if (std::filesystem::create_directory(options_.folder)) SC_TRY(Build());
    for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
      slices_[slice] = SC_TRY(query::Slice::Open({SC_TRY(MapRun(PathOf(slice)))},
                                                 static_cast<SliceId>(slices_.size() + slice)));
    }
    return {};
  }

  Status Ask(generate::Random& random) {
    std::vector<std::string> names;
    const query::Lowered lowered = SC_TRY(query::Lower(Request(random, names)));
    std::vector<std::string> steps;
    const double before_ms = spent_["all"].cpu_ms;
    const double before_bytes = spent_["all"].of_leaves;
    const auto answer =
        SC_TRY(Solve(lowered, {.layout = layout_, .schema = schema_, .slices = slices_.size()},
                     {.scan = std::bind_front(&Cluster::Scan, this)}, pb::STRATEGY_AUTO, steps));
    const query::AnswerTable& table = answer.tables[0];
    for (const query::AnswerColumn& totals : table.aggregates) {
      for (const std::int64_t total : totals.column.values) digest_ += Mix(total);
    }
    std::println("{:.1f} ms, {:.0f} kB; top {} from {} rows: {}\n    {}",
                 (spent_["all"].cpu_ms - before_ms) / static_cast<double>(options_.nodes),
                 (spent_["all"].of_leaves - before_bytes) / 1e3, table.rows,
                 std::ranges::min(table.aggregates[0].column.values), absl::StrJoin(names, " "),
                 absl::StrJoin(steps, ", "));
    return {};
  }

  void Report() const {
    std::println("For a statement. Answers {:x}", digest_);
    std::println("step\tscans\tns a fact\tmerging ms\tkB: request\tof a leaf\tof a merger");
    const double count = options_.statements;
    for (const auto& [step, spent] : spent_) {
      std::println("{}\t{:.2f}\t{:.2f}\t\t{:.1f}\t\t{:.0f}\t\t{:.0f}\t\t{:.0f}", step,
                   spent.scans / count,
                   1e6 * spent.cpu_ms / count / static_cast<double>(layout_.planned_rows()),
                   spent.merging_ms / count, spent.request / count / 1e3,
                   spent.of_leaves / count / 1e3, spent.of_mergers / count / 1e3);
    }
  }

 private:
  // Merging and bytes are those of one node.
  struct Spent {
    double scans = 0;
    double cpu_ms = 0;
    double merging_ms = 0;
    double request = 0;
    double of_leaves = 0;
    double of_mergers = 0;
  };

  static double NowMs() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

  [[nodiscard]] std::filesystem::path PathOf(std::size_t slice) const {
    return options_.folder / std::to_string(slice);
  }

  Status Build() {
    const generate::Batch batch{.history_rows = layout_.planned_rows()};
    std::vector<std::vector<std::uint64_t>> rows(slices_.size());
    for (std::uint64_t row = 0; row < batch.history_rows; ++row) {
      rows[Mix(ParticipantOf(batch, row)) % rows.size()].push_back(row);
    }
    return ParallelFor(rows.size(), kThreads, [&](std::size_t slice) {
      std::ofstream(PathOf(slice))
          << BuildRun(schema_, layout_, FactsOf(schema_, MakeRows(shape_, batch, rows[slice])));
      return Status();
    });
  }

  pb::Cuboid Request(generate::Random& random, std::vector<std::string>& names) const {
    const auto column = [](const pb::ColumnSchema& declared) {
      pb::Expr expr = query::Node(pb::Expr::COLUMN, false);
      expr.set_value(declared.id());
      return expr;
    };
    pb::Cuboid request;
    pb::GroupingSet& set = *request.add_sets();
    const auto add = [&](pb::Aggregate::Function function) -> pb::Aggregate& {
      set.add_aggregates(request.aggregates_size());
      return *request.add_aggregates() = query::WithFunction({}, function);
    };
    add(pb::Aggregate::COUNT);
    if (random.Chance(0.2)) add(pb::Aggregate::COUNT_ENTITIES);
    if (random.Chance(0.4)) *add(pb::Aggregate::SUM).add_args() = column(schema_.measures(0));
    pb::TopN& top = *request.mutable_top();
    top.set_limit(random.Pick<int>({100, 100, 100, 200, 500, 1000, 1000, 2000, 5000, 10'000}));
    top.add_order()->set_is_aggregate(true);
    top.mutable_order(0)->set_descending(true);
    std::vector<std::size_t> dimensions = shape_.declared;
    random.Shuffle(dimensions);
    for (const std::size_t index : dimensions | std::views::take(random.Between(6, 8))) {
      const auto& levels = schema_.dimensions(static_cast<int>(index)).levels();
      const pb::ColumnSchema& level = levels[static_cast<int>(random.Below(levels.size()))];
      names.push_back(level.name());
      top.add_order()->set_index(request.keys_size());
      set.add_keys(request.keys_size());
      *request.add_keys() = column(level);
    }
    return request;
  }

  Result<Bytes> ScanLeaf(const std::string& request, std::size_t node) const {
    pb::Cuboid cuboid;
    SC_CHECK(cuboid.ParseFromString(request));
    query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30);
    for (const auto& slice : std::span(slices_).subspan(node * kSlicesOfANode, kSlicesOfANode)) {
      SC_TRY(scanner.Scan(*slice, std::atomic(false)));
    }
    std::vector<query::Partial> parts;
    parts.push_back(std::move(scanner).Finish());
    return Bytes::Own(Encode(query::Merge(cuboid, std::move(parts))));
  }

  Result<query::Partial> Scan(const pb::Cuboid& cuboid) {
    const std::string request = cuboid.SerializeAsString();
    const double branches = std::ceil(1.0 * options_.nodes / options_.branch);
    Spent spent{.scans = 1, .request = static_cast<double>(request.size())};
    std::vector<Bytes> merged;
    for (const auto branch :
         std::views::iota(0UZ, options_.nodes) | std::views::chunk(options_.branch)) {
      const double start_ms = NowMs();
      std::vector<Bytes> replies;
      for (const std::size_t node : branch) {
        replies.push_back(SC_TRY(ScanLeaf(request, node)));
        spent.of_leaves += 1.0 * replies.back().view.size() / options_.nodes;
      }
      const double scanned_ms = NowMs();
      merged.push_back(Bytes::Own(Encode(SC_TRY(query::MergeEncoded(cuboid, replies)))));
      spent.cpu_ms += scanned_ms - start_ms;
      spent.merging_ms += (NowMs() - scanned_ms) / branches;
      spent.of_mergers += static_cast<double>(merged.back().view.size()) / branches;
    }
    const char* step = query::IsCensus(cuboid) ? "census" : "group";
    if (query::SeeksRepeats(cuboid)) step = "hashes";
    if (cuboid.has_sample()) step = "sample";
    for (Spent* total : {&spent_[step], &spent_["all"]}) {
      for (const auto field : {&Spent::scans, &Spent::cpu_ms, &Spent::merging_ms, &Spent::request,
                               &Spent::of_leaves, &Spent::of_mergers}) {
        total->*field += spent.*field;
      }
    }
    return query::MergeEncoded(cuboid, merged);
  }

  const Options& options_;
  generate::Shape shape_;
  pb::TableSchema schema_;
  pb::Layout layout_;
  std::vector<std::shared_ptr<const query::Slice>> slices_;
  std::map<std::string, Spent> spent_;
  std::uint64_t digest_ = 0;
};

Status Run(const Options& options) {
  constexpr std::size_t kCacheBytes = std::size_t{3} << 30;
  cache::SetLimit(kCacheBytes);
  Cluster cluster(options);
  SC_TRY(cluster.Open());
  generate::Random random(options.seed);
  for (int statement = 0; statement < options.statements; ++statement) SC_TRY(cluster.Ask(random));
  cluster.Report();
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("Solves wide tops as a cluster would");
  app.add_option("folder", options.folder, "For the table, which is made if need be")->required();
  app.add_option("--nodes", options.nodes, "Of 3.75 million facts each");
  app.add_option("--branch", options.branch, "Nodes for each merger");
  app.add_option("--seed", options.seed, "Of the statements");
  app.add_option("--statements", options.statements);
  app.add_flag("--shuffled", options.shuffled);
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Run(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
