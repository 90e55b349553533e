#include "load/facts_reader.h"

#include <absl/cleanup/cleanup.h>
#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <rapidcheck/gtest.h>
#include <unistd.h>

#include <format>
#include <fstream>
#include <mutex>
#include <random>

#include "schema/schema.h"

namespace shellcube::load {
namespace {

using Values = std::vector<Value>;

// A file whose row i has entity i, and values[i] in its level, its text level and its measure.
std::string ParquetOf(const Values& values, parquet::WriterProperties::Builder& properties) {
  arrow::Int64Builder ids;
  arrow::Int64Builder numbers;
  arrow::StringBuilder labels;
  for (const Value& value : values) {
    SC_CHECK(ids.Append(ids.length()).ok() && numbers.AppendOrNull(value).ok());
    SC_CHECK((value ? labels.Append(std::to_string(*value)) : labels.AppendNull()).ok());
  }
  const auto number_array = *numbers.Finish();
  const auto table = arrow::Table::Make(
      arrow::schema({arrow::field("id", arrow::int64(), false), arrow::field("n", arrow::int64()),
                     arrow::field("label", arrow::utf8()), arrow::field("m", arrow::int64())}),
      {*ids.Finish(), number_array, *labels.Finish(), number_array});
  const auto out = *arrow::io::BufferOutputStream::Create();
  SC_CHECK(
      parquet::arrow::WriteTable(*table, arrow::default_memory_pool(), out, 700, properties.build())
          .ok());
  return (*out->Finish())->ToString();
}

// The level's value in each row, after checking that the other columns agree with it.
Result<std::map<std::int64_t, Value>> Read(std::string_view bytes, std::size_t piece_rows,
                                           bool is_intact = true) {
  static const pb::TableSchema kTable = *schema::ParseSchema(
      "table='t'\nentity='id bigint'\nmeasures=['m bigint']\n[dimensions]\nd=['n bigint', 'label "
      "text']",
      "");
  const std::filesystem::path path = std::format("{}facts-{}", testing::TempDir(), getpid());
  const absl::Cleanup remover = [&] { std::filesystem::remove(path); };
  std::ofstream(path) << bytes;

  const Sources sources = SC_TRY(OpenSources({&path, 1}, {.piece_rows = piece_rows}, &kTable));
  LabelBook labels(kTable, {});
  ReadProgress progress;
  std::mutex mutex;
  std::map<std::int64_t, Value> rows;
  SC_TRY(ReadFacts(kTable, sources, {}, labels, progress, [&](const fragment::Facts& facts) {
    const std::scoped_lock lock(mutex);
    const fragment::DimensionFacts& dimension = facts.dimensions.front();
    for (std::size_t row = 0; row < facts.rows; ++row) {
      const Value value = rows[facts.entities[row]] = dimension.paths[0][dimension.members[row]];
      if (!is_intact) continue;
      const std::string label = value ? std::to_string(*value) : "NULL";
      EXPECT_EQ(facts.measures.front().column[row], value);
      EXPECT_EQ(dimension.paths[1][dimension.members[row]].value_or(LabelBook::kUnknown),
                labels.Find(3, {{label}}).front());
    }
    return Status();
  }));
  return rows;
}

// Stretches that are all NULL, never NULL and mixed, which Parquet encodes differently.
Values RandomValues(std::uint32_t seed, std::size_t count) {
  std::mt19937 random(seed);
  Values values;
  while (values.size() < count) {
    const std::size_t nulls_in_four = random() % 5;
    for (std::size_t left = random() % 200; left > 0 && values.size() < count; --left) {
      values.push_back(random() % 4 < nulls_in_four ? Value() : Value(random() % 90));
    }
  }
  return values;
}

RC_GTEST_PROP(ReadFacts, ReadsParquetWhereverPagesAndPiecesEnd, (std::uint32_t seed, bool is_v2)) {
  const auto pick = [](int low, int high) {
    return *rc::gen::resize(100, rc::gen::inRange(low, high));
  };
  const Values values = RandomValues(seed, pick(0, 1500));
  parquet::WriterProperties::Builder properties;
  properties.max_rows_per_page(pick(1, 500))->write_batch_size(pick(1, 100));
  properties.dictionary_pagesize_limit(pick(1, 1500));
  if (is_v2) properties.data_page_version(parquet::ParquetDataPageVersion::V2);

  const auto rows = Read(ParquetOf(values, properties), pick(20, 800)).value();
  RC_ASSERT(rows.size() == values.size());
  for (const auto& [id, value] : rows) RC_ASSERT(value == values.at(id));
}

TEST(ReadFacts, RefusesOrReadsADamagedFile) {
  parquet::WriterProperties::Builder properties;
  std::string csv = "id,n,label,m\n";
  for (int i = 0; i < 20; ++i) csv += std::format("{0},{0},\"x{0}\",\r\n", i);
  std::mt19937 random(1);
  for (const std::string& file :
       {ParquetOf(RandomValues(7, 150), *properties.max_rows_per_page(64)), csv}) {
    int refused = 0;
    for (int round = 0; round < 300; ++round) {
      std::string damaged = file;
      for (int i = 0; i <= round % 3; ++i)
        damaged[random() % file.size()] = static_cast<char>(random());
      const auto rows = Read(damaged, 100, false);
      if (rows) continue;
      EXPECT_EQ(rows.error().sqlstate, code::kBadData) << rows.error().cause;
      ++refused;
    }
    EXPECT_GT(refused, 50);
  }
}

}  // namespace
}  // namespace shellcube::load
