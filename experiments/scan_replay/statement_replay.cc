// Solves recorded requests as a few nodes and their gateway would, with every step of their
// strategies. in_turns.py drives it as it does node_replay. The time that it prints is the nodes'.

#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <iostream>
#include <map>
#include <print>
#include <ranges>

#include "base/cache.h"
#include "base/huge_pages.h"
#include "query/merge/finish.h"
#include "query/plan/solve.h"
#include "query/scanner.h"
#include "recorded.h"

namespace shellcube {
namespace {

constexpr std::size_t kShares = 32;

struct Options {
  std::filesystem::path folder;
  std::size_t nodes = 3;
  std::size_t cache_bytes_a_fact = 150;
};

std::uint64_t Digest(const query::AnswerTable& table) {
  std::uint64_t digest = 0;
  for (std::size_t row = 0; row < table.rows; ++row) {
    std::uint64_t hash = 1;
    for (const Column& key : table.keys) hash = Mix(hash + key[row].value_or(-7));
    for (const query::AnswerColumn& totals : table.aggregates) {
      hash = Mix(hash + (totals.wide.empty() ? totals.column[row].value_or(-7)
                                             : static_cast<std::int64_t>(totals.wide[row])));
    }
    digest += hash;
  }
  return digest;
}

class Cluster {
 public:
  explicit Cluster(const Options& options) : options_(options) {}

  Status Open() {
    SC_CHECK(layout_.ParseFromString(SC_TRY(ReadFile(options_.folder / "layout"))));
    SC_CHECK(schema_.ParseFromString(SC_TRY(ReadFile(options_.folder / "schema"))));
    std::map<int, query::Slice::Runs> runs;
    for (const auto& run : std::filesystem::directory_iterator(options_.folder / "runs")) {
      const std::vector<std::string> parts = absl::StrSplit(run.path().filename().string(), '-');
      runs[std::stoi(parts.at(2))].push_back(SC_TRY(MapRun(run.path())));
    }
    for (const auto& [id, own] : runs) {
      slices_.push_back(SC_TRY(query::Slice::Open(own, static_cast<SliceId>(id))));
      rows_ += slices_.back()->rows();
    }
    cache::SetLimit(rows_ * options_.cache_bytes_a_fact);
    return {};
  }

  Status Replay(const pb::Cuboid& request) {
    const query::Nodes nodes{.scan = std::bind_front(&Cluster::Scan, this),
                             .shares = std::bind_front(&Cluster::Exchange, this),
                             .share_count = kShares};
    steps_.clear();
    ticks_ = selected_ = 0;
    const query::Answer answer =
        SC_TRY(Solve(SC_TRY(query::Lower(request)),
                     {.layout = layout_, .schema = schema_, .slices = slices_.size()}, nodes,
                     pb::STRATEGY_AUTO, steps_));
    const query::AnswerTable& table = answer.tables[0];
    std::print("{} {} {} {} {}", request.has_top() ? "top" : "plain",
               1'000'000'000 / CLOCKS_PER_SEC * ticks_, rows_, selected_, table.rows);
    if (table.rows != 0 && request.has_top()) {
      std::print(" from {}:", std::ranges::min(table.aggregates[0].column.values));
    }
    for (const std::string& step : steps_) std::print(" {};", step);
    std::println(" {:x}", Digest(table));
    return {};
  }

 private:
  Result<query::Partial> ScanNode(const pb::Cuboid& cuboid, std::size_t node) {
    if (node == 0) selected_ = 0;
    query::Scanner scanner(SC_TRY(query::PlanScan(cuboid)), 1 << 30);
    for (std::size_t slice = node; slice < slices_.size(); slice += options_.nodes) {
      selected_ += SC_TRY(scanner.Scan(*slices_[slice], std::atomic(false))).rows_selected;
    }
    std::vector<query::Partial> parts;
    parts.push_back(std::move(scanner).Finish());
    return query::Merge(cuboid, std::move(parts));
  }

  Bytes Send(const query::Partial& partial) {
    Bytes reply = Bytes::Own(Encode(partial));
    sent_ += reply.view.size();
    return reply;
  }

  void EndStep(std::clock_t start) {
    const std::clock_t ticks = std::clock() - start;
    ticks_ += ticks;
    steps_.back() += std::format(" ({:.1f} ms, {} kB)", 1e3 * ticks / CLOCKS_PER_SEC,
                                 std::exchange(sent_, 0) / 1000);
  }

  Result<query::Partial> Scan(const pb::Cuboid& cuboid) {
    const std::clock_t start = std::clock();
    std::vector<Bytes> replies;
    for (std::size_t node = 0; node < options_.nodes; ++node) {
      replies.push_back(Send(SC_TRY(ScanNode(cuboid, node))));
    }
    EndStep(start);
    return query::MergeEncoded(cuboid, replies);
  }

  Result<std::vector<query::Answer>> Exchange(const pb::Cuboid& request,
                                              const query::ShareKeys& keys) {
    const std::clock_t start = std::clock();
    const query::SharePlan plan = SC_TRY(query::PlanShare(request, keys));
    const pb::Cuboid& cuboid = plan.lowered.cuboid;
    std::vector<std::vector<Bytes>> shares(kShares);
    for (std::size_t node = 0; node < options_.nodes; ++node) {
      const auto pieces =
          SC_TRY(Cut(cuboid, SC_TRY(ScanNode(cuboid, node)), plan.keys, 0, kShares));
      for (auto [share, piece] : std::views::zip(shares, pieces)) share.push_back(Send(piece));
    }
    std::vector<query::Answer> answers;
    for (const std::vector<Bytes>& share : shares) {
      answers.push_back(SC_TRY(Finish(plan.lowered, SC_TRY(query::MergeEncoded(cuboid, share)))));
    }
    EndStep(start);
    return answers;
  }

  const Options& options_;
  pb::Layout layout_;
  pb::TableSchema schema_;
  std::vector<std::shared_ptr<const query::Slice>> slices_;
  std::size_t rows_ = 0;
  std::vector<std::string> steps_;
  std::size_t ticks_ = 0;
  std::size_t selected_ = 0;
  std::size_t sent_ = 0;
};

Status Run(const Options& options) {
  Cluster cluster(options);
  SC_TRY(cluster.Open());
  const auto requests = SC_TRY(ReadCuboids(options.folder / "requests", SIZE_MAX));
  PageJoiner joiner;
  for (std::size_t next = 0, end = 0; std::cin >> next >> end; std::fflush(stdout)) {
    for (; next < end; ++next) SC_TRY(cluster.Replay(requests.at(next)));
    joiner.Join(std::chrono::milliseconds(200));
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  shellcube::Options options;
  CLI::App app("Solves recorded requests against a table's run files");
  app.add_option("folder", options.folder, "Has `requests`, `layout`, `schema` and `runs`")
      ->required();
  app.add_option("--nodes", options.nodes);
  app.add_option("--cache", options.cache_bytes_a_fact, "Bytes for each fact");
  CLI11_PARSE(app, argc, argv);
  const shellcube::Status status = shellcube::Run(options);
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
