// Builds runs anew from a node's files, and times each thing that is done with them.
//
// usage: blocks SCHEMA RUN...

#include <ctime>
#include <map>
#include <print>

#include "fragment/run_builder.h"
#include "recorded.h"
#include "schema/schema.h"

namespace shellcube {
namespace {

constexpr int kPasses = 20;

struct Cost {
  double ns = 0;
  double rows = 0;
};

template <class Task>
auto Timed(Cost& cost, std::size_t rows, Task task) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return (1e9 * static_cast<double>(time.tv_sec)) + static_cast<double>(time.tv_nsec);
  };
  const double start = now();
  auto result = task();
  cost.ns += now() - start;
  cost.rows += static_cast<double>(rows);
  return result;
}

bool ReadAll(const fragment::Run& run, const fragment::ColumnView& view) {
  for (const auto& [index, fragment] : std::views::enumerate(run.fragments())) {
    fragment::BlockReader reader = view.Open(index);
    for (std::size_t row = 0; row < fragment.rows; row += fragment::kBlockRows) {
      std::ignore = reader.Read(row / fragment::kBlockRows);
    }
  }
  return true;
}

Status TimeColumns(const fragment::Run& run, std::map<std::string, Cost>& costs) {
  for (const pb::RunDimension& dimension : run.directory().dimensions()) {
    for (const pb::RunLevel& level : dimension.levels()) {
      const auto view = *SC_TRY(Timed(costs["members of a level"], run.rows(),
                                      [&] { return run.Level(ColumnId{level.column()}); }));
      if (view.is_by_entity) continue;
      const std::string kind =
          std::format("level of {} bits, as {} bytes", level.bits() > 8 ? "9+" : "0-8", view.width);
      Timed(costs[kind], run.rows(), [&] { return ReadAll(run, view); });
    }
  }
  for (const pb::RunMeasure& measure : run.directory().measures()) {
    const auto view = *run.Measure(ColumnId{measure.column()});
    Timed(costs[std::format("measure of {} bytes", view.width)], run.rows(),
          [&] { return ReadAll(run, view); });
  }
  return {};
}

Status Run(std::span<char*> arguments) {
  const auto schema = SC_TRY(schema::ParseSchema(SC_TRY(ReadFile(arguments[0])), arguments[0]));
  pb::Layout layout;
  for (const char* name : {"time", "geography", "drug"}) layout.add_fragment_by(name);
  std::map<std::string, Cost> costs;
  std::vector<std::shared_ptr<const fragment::Run>> runs;
  double bytes = 0;
  double section_bytes = 0;
  double fragments = 0;
  for (const char* path : arguments.subspan(1)) {
    const auto given = SC_TRY(MapRun(path));
    const std::size_t rows = given->rows();
    SC_TRY(Timed(costs["retile"], rows, [&] { return Retile(*given, {}); }));
    const auto decoded =
        SC_TRY(Timed(costs["decode as given"], rows, [&] { return given->Decode(); }));
    fragment::Facts facts = fragment::Concatenate(schema, {&decoded, 1});
    std::string file =
        Timed(costs["build"], rows, [&] { return SortAndBuildRun(schema, layout, facts, 1); });
    bytes += static_cast<double>(file.size());
    runs.push_back(SC_TRY(fragment::Run::Open(Bytes::Own(std::move(file)))));
    for (const std::uint64_t size : runs.back()->directory().section_bytes()) {
      section_bytes += static_cast<double>(size);
    }
    fragments += static_cast<double>(runs.back()->fragments().size());
    SC_TRY(Timed(costs["decode"], rows, [&] { return runs.back()->Decode(); }));
  }
  for (int pass = 0; pass < kPasses; ++pass) {
    for (const auto& run : runs) SC_TRY(TimeColumns(*run, costs));
  }
  const double rows = costs["build"].rows;
  std::println("{:.1f} bytes a fact, {:.1f} of them in sections; {:.0f} facts a fragment",
               bytes / rows, section_bytes / rows, rows / fragments);
  for (const auto& [name, cost] : costs) {
    std::println("{:32} {:8.3f} ns a row, {:3.0f} times", name, cost.ns / cost.rows,
                 cost.rows / rows);
  }
  return {};
}

}  // namespace
}  // namespace shellcube

int main(int argc, char** argv) {
  const shellcube::Status status = shellcube::Run({argv + 1, argv + argc});
  if (!status) std::println(stderr, "{}", status.error().Text());
  return status ? 0 : 1;
}
