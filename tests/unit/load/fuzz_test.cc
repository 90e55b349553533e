// The readers of text files survive any bytes.
#include "node/fuzz.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cstdlib>
#include <format>
#include <fstream>

#include "load/facts_reader.h"
#include "load/id_list.h"
#include "load/infer/infer.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

using Path = std::filesystem::path;

const pb::TableSchema& Table() {
  static const pb::TableSchema kTable = *schema::ParseSchema(R"toml(table = "t"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)", "lab double precision"]
[dimensions]
place = ["région text"]
time = ["day date"]
smoker = ["smoker boolean"]
)toml",
                                                             "");
  return kTable;
}

// As a spreadsheet might save it.
std::string Csv() {
  std::string text = "\xEF\xBB\xBFVisits\r\n\r\nParticipant_ID;RÉGION;day;smoker;cost;lab\r\n";
  for (int row = 0; row < 4; ++row) {
    text += std::format("{};\"North;\r\n\"\"A\"\"\";31.01.2026;yes;1.234,5;1,5e3\r\n", row);
    text += std::format("{};Süd;01.02.2026;;-0,25;\r\n", row);
  }
  return text;
}

void FuzzFile(const std::string& valid, const std::function<bool(const Path&)>& accepts) {
  const Path path = std::format("{}fuzz{}.csv", testing::TempDir(), getpid());
  const absl::Cleanup remover = [&] { std::filesystem::remove(path); };
  setenv("SHELLCUBE_FUZZ_ROUNDS", "150", 0);  // Each round starts threads.
  fuzz::Fuzz(valid, [&](const Bytes& bytes) {
    std::ofstream(path) << bytes.view;
    return accepts(path);
  });
}

Status Read(const Path& path) {
  const Sources sources = SC_TRY(OpenSources({&path, 1}, {.piece_rows = 3}, &Table()));
  SC_TRY(CheckColumns(Table(), sources));
  LabelBook labels(Table(), {});
  ReadProgress progress;
  return ReadFacts(Table(), sources, {}, labels, progress, [](const auto&) { return Status(); });
}

TEST(Fuzz, CsvFacts) {
  FuzzFile(Csv(), [](const Path& path) { return Read(path).has_value(); });
}

TEST(Fuzz, CsvForASchema) {
  FuzzFile(Csv(), [](const Path& path) { return InferSchema({&path, 1}, {}).has_value(); });
}

TEST(Fuzz, ListsOfIds) {
  FuzzFile(Csv(), [](const Path& path) {
    Notes notes;
    return ReadIds({&path, 1}, Table(), {}, notes).has_value();
  });
}

}  // namespace
}  // namespace shellcube::load
