// Every format that a node or a gateway parses. Each stored one is fuzzed twice: as it is, when it
// must be refused or read unchanged, and with checksums disarmed, to reach the checks behind them.
#include "node/fuzz.h"

#include "base/xxh3-inl.h"
#include "cube/builder.h"
#include "cube/layout.h"
#include "fragment/old_run_file.h"
#include "fragment/random_facts.h"
#include "fragment/recode.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "fragment/stored_column.h"
#include "net/frames.h"
#include "query/merge/finish.h"
#include "query/scanner.h"
#include "schema/built_image.h"
#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace {
thread_local bool checksums_disarmed = false;
}  // namespace

// These take the place of base/xxh3.cc, for this whole program.
void shellcube::xxh3::AvoidAvx512() {}
const shellcube::xxh3::Functions& shellcube::xxh3::Best() {
  static constexpr auto kHash64 = [](const void* bytes, std::size_t size) {
    return checksums_disarmed ? 0 : kCompiledHere.hash64(bytes, size);
  };
  static constexpr Functions kOwn{.hash64 = kHash64, .hash128 = kCompiledHere.hash128};
  return kOwn;
}

namespace shellcube::fuzz {
namespace {

using fragment::Facts;

// `read` gives a canonical form of what it parsed.
void FuzzStored(const std::function<std::string()>& write,
                const std::function<Result<std::string>(const Bytes&)>& read) {
  const std::string valid = write();
  const std::string expected = read(Exact(valid)).value();
  Fuzz(valid, [&](const Bytes& bytes) {
    const Result<std::string> got = read(bytes);
    EXPECT_TRUE(!got || *got == expected) << "damage went unnoticed";
    return got.has_value();
  });
  checksums_disarmed = true;
  EXPECT_EQ(Checksum("any"), 0);
  Fuzz(write(), [&](const Bytes& bytes) { return read(bytes).has_value(); });
  checksums_disarmed = false;
}

pb::Expr ColumnExpr(const pb::ColumnSchema& column) {
  pb::Expr expr;
  expr.set_op(pb::Expr::COLUMN);
  expr.set_value(column.id());
  expr.set_is_double(column.type() == pb::TYPE_DOUBLE);
  return expr;
}

// Whether each row's number is in a range, and in a list.
std::string Matches(const fragment::StoredColumn& column, std::size_t fragment, std::size_t block,
                    std::size_t rows) {
  using fragment::NumberSet;
  std::vector<NumberSet> sets;
  if (column.bits() <= 32) sets.push_back({.ranges = {{.low = 1, .high = 1000}}});
  if (column.bits() <= NumberSet::kMostListedBits) {
    sets.push_back(NumberSet::Of(WorkVector<fragment::Word>(64, Mix(1)), column.bits()));
  }
  std::string all;
  for (const NumberSet& set : sets) {
    std::vector<fragment::Word> matches(fragment::WordsFor(fragment::kBlockRows) + 8);
    column.Match(fragment, block, set, matches.data());
    for (std::size_t row = 0; row < rows; ++row)
      all += fragment::TestBit(matches.data(), row) ? '1' : '0';
  }
  return all;
}

Result<std::string> Elements(const fragment::Run& run) {
  std::string all;
  const auto add = [&](const fragment::ColumnView& view) {
    for (const auto& [index, fragment] : std::views::enumerate(run.fragments())) {
      fragment::BlockReader reader = view.Open(index);
      for (std::size_t row = 0; row < fragment.rows; row += fragment::kBlockRows) {
        const std::size_t block = row / fragment::kBlockRows;
        const std::size_t rows = std::min(fragment::kBlockRows, fragment.rows - row);
        all += Matches(*view.stored, index, block, rows);
        all.append(static_cast<const char*>(reader.Read(block)), view.width * rows);
      }
    }
  };
  for (const pb::RunDimension& dimension : run.directory().dimensions()) {
    for (const pb::RunLevel& stored : dimension.levels()) {
      const fragment::LevelView level = SC_TRY(run.Level(ColumnId{stored.column()})).value();
      for (const std::uint32_t code : level.MembersIn(0))
        all += std::to_string(level.labels[code].value_or(0));
      if (level.is_by_entity) {
        all.append(static_cast<const char*>(level.Open(0).whole()),
                   level.width * fragment::kTileEntities);
      } else {
        add(level);
      }
    }
  }
  for (const pb::RunMeasure& measure : run.directory().measures()) {
    add(run.Measure(ColumnId{measure.column()}).value());
  }
  if (const auto places = run.Places()) add(*places);
  return all;
}

class FuzzTable : public ::testing::TestWithParam<int> {
 protected:
  // Groups by a level, filters on another, and has every kind of state.
  [[nodiscard]] pb::Cuboid Request() const {
    pb::Cuboid cuboid;
    *cuboid.add_keys() = ColumnExpr(table_.schema.dimensions(0).levels(0));
    pb::Expr& filter = *cuboid.mutable_filter();
    filter.set_op(pb::Expr::IN_SET);
    *filter.add_args() = ColumnExpr(table_.schema.dimensions(1).levels(0));
    for (const int bound : {-3, 1, 3, 900}) filter.mutable_set()->add_bounds(bound);
    pb::GroupingSet& set = *cuboid.add_sets();
    set.add_keys(0);
    for (const auto function : {pb::Aggregate::COUNT, pb::Aggregate::SUM, pb::Aggregate::MIN,
                                pb::Aggregate::COUNT_DISTINCT}) {
      for (const int measure : {1, 4}) {
        set.add_aggregates(cuboid.aggregates_size());
        pb::Aggregate& aggregate = *cuboid.add_aggregates();
        aggregate.set_function(function);
        *aggregate.add_args() = ColumnExpr(table_.schema.measures(measure));
      }
    }
    return cuboid;
  }

  [[nodiscard]] std::string RunFile() const {
    return fragment::BuildRun(table_.schema, table_.layout, facts_);
  }

  [[nodiscard]] Result<query::Partial> Scan(const pb::Cuboid& lowered) const {
    const auto slice = SC_TRY(query::Slice::Open({SC_TRY(fragment::Run::Open(Exact(run_)))}));
    query::Scanner scanner(SC_TRY(query::PlanScan(lowered)), 1 << 28);
    SC_TRY(scanner.Scan(*slice, std::atomic<bool>(false)));
    return std::move(scanner).Finish();
  }

  testing::RandomTable table_{(Seed() * 100) + GetParam()};
  const Facts facts_ = fragment::Concatenate(table_.schema, {{table_.Make(150, 20)}});
  const std::string run_ = RunFile();
};

TEST_P(FuzzTable, FactsWithCommonPaths) {
  std::vector<std::uint32_t> rows(facts_.rows);
  std::ranges::iota(rows, 0U);
  fragment::PathCounter counter;
  counter.Add(fragment::Take(facts_, std::span(rows).first(130)));
  const std::string paths = counter.Finish();
  const auto common = fragment::CommonPaths::Read(paths).value();
  FuzzStored([&] { return fragment::EncodeEach(facts_, {&rows, 1}, &common).front(); },
             [&](const Bytes& bytes) -> Result<std::string> {
               return fragment::Encode(SC_TRY(fragment::DecodeChunks({&bytes.view, 1}, &common)));
             });
  Fuzz(paths,
       [](const Bytes& bytes) { return fragment::CommonPaths::Read(bytes.view).has_value(); });
}

TEST_P(FuzzTable, Facts) {
  FuzzStored([&] { return fragment::Encode(facts_); },
             [&](const Bytes& bytes) -> Result<std::string> {
               return fragment::Encode(SC_TRY(fragment::DecodeFacts(bytes.view)));
             });
}

TEST_P(FuzzTable, Runs) {
  FuzzStored([&] { return RunFile(); },
             [&](const Bytes& bytes) -> Result<std::string> {
               return fragment::Encode(SC_TRY(SC_TRY(fragment::Run::Open(bytes))->Decode()));
             });
}

// Two tiles, with sparse blocks, and each column read as a scan reads it.
TEST_P(FuzzTable, ScannedRuns) {
  const Facts facts = fragment::Concatenate(table_.schema, {{table_.Make(1100, 300)}});
  FuzzStored([&] { return fragment::BuildRun(table_.schema, table_.layout, facts); },
             [&](const Bytes& bytes) -> Result<std::string> {
               const auto run =
                   SC_TRY(fragment::Run::Open(bytes, std::make_shared<fragment::Codebook>()));
               SC_TRY(query::Slice::Open({run}));
               return Attempt([&] { return Elements(*run); });
             });
}

TEST(Fuzz, RunsOfTheEarlierFormat) {
  const auto write = [] {
    std::string file = testing::OldRun();
    if (!checksums_disarmed) return file;
    fragment::RunTrailer trailer;
    std::memcpy(&trailer, &file[file.size() - sizeof trailer], sizeof trailer);
    const std::size_t at = file.size() - sizeof trailer - trailer.directory_bytes;
    pb::RunDirectory directory;
    SC_CHECK(directory.ParseFromString(file.substr(at, trailer.directory_bytes)));
    std::ranges::fill(*directory.mutable_section_checksums(), 0);
    file = file.substr(0, at) + directory.SerializeAsString();
    trailer = {.directory_bytes = file.size() - at};
    return file.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  };
  FuzzStored(write, [](const Bytes& bytes) -> Result<std::string> {
    const auto run = SC_TRY(fragment::Run::Open(bytes));
    return fragment::Retile(*run, {});
  });
}

TEST_P(FuzzTable, CubeFiles) {
  const pb::Layout layout = cube::ChooseLayout(table_.schema, facts_, 100'000'000);
  FuzzStored([&] { return cube::BuildPieces(layout, facts_).at(0).bytes; },
             [&](const Bytes& bytes) -> Result<std::string> {
               return SC_TRY(cube::Merge({&bytes, 1}, cube::Form::kDelta)).bytes;
             });
}

TEST_P(FuzzTable, Requests) {
  Fuzz(Request().SerializeAsString(), [&](const Bytes& bytes) {
    pb::Cuboid cuboid;
    if (!cuboid.ParseFromString(bytes.view)) return false;
    (void)Scan(cuboid);  // A node must cope with one that was never lowered.
    const auto lowered = query::Lower(cuboid);
    return lowered && Scan(lowered->cuboid).and_then([&](query::Partial partial) {
      return query::Finish(*lowered, std::move(partial));
    });
  });
}

TEST_P(FuzzTable, PartialsAndAnswers) {
  const query::Lowered lowered = query::Lower(Request()).value();
  const query::Partial partial = Scan(lowered.cuboid).value();
  Fuzz(query::Encode(partial), [&](const Bytes& bytes) {
    const auto decoded = query::DecodePartial(lowered.cuboid, bytes.view);
    return decoded && query::Finish(lowered, query::Merge(lowered.cuboid, {*decoded, partial}));
  });
  Fuzz(query::Encode(query::Finish(lowered, partial).value()),
       [](const Bytes& bytes) { return query::DecodeAnswer(bytes.view).has_value(); });
}

INSTANTIATE_TEST_SUITE_P(Tables, FuzzTable, ::testing::Range(0, 2));

TEST(Fuzz, Dictionaries) {
  pb::DictionaryDelta delta;
  delta.add_columns()->set_id(2);
  for (const char* label : {"north", "", "Zürich", "south"}) {
    schema::AddLabel(*delta.mutable_columns(0)->mutable_labels(), label);
  }
  delta.add_columns()->set_id(4);
  for (const int value : {7, -3, 0}) delta.mutable_columns(1)->add_values(value);
  FuzzStored([&] { return schema::EncodeDelta(delta); },
             [](const Bytes& bytes) -> Result<std::string> {
               const Bytes image = Exact(SC_TRY(schema::BuildImage({&bytes, 1})));
               const schema::Dictionary dictionary = SC_TRY(schema::Dictionary::Open(image));
               const schema::ColumnDictionary& column = dictionary.column(ColumnId{2});
               std::string labels;
               for (const std::uint32_t number : column.order()) labels += column.Label(number);
               return labels;
             });
}

TEST(Fuzz, Frames) {
  net::Outbox outbox;
  outbox.Push({.id = 1, .method = "Long", .attachment = Bytes::Own(std::string(70'000, 'a'))});
  for (std::uint64_t id = 2; id < 6; ++id)
    outbox.Push({.id = id, .method = "Short", .message = "m"});
  std::string stream;
  outbox.Drain(stream, 1 << 20);
  Fuzz(stream, [](const Bytes& bytes) {
    const auto read = [](const net::Incoming& message) {
      for (const auto part : {message.method, message.message, message.attachment.view}) {
        (void)DigestOf(part);
      }
    };
    return net::Inbox().Feed(bytes.view, read).has_value();
  });
}

TEST(Fuzz, Schemas) {
  Fuzz(R"toml(table = "visits"
entity = "participant_id bigint"
measures = ["cost numeric(12,2)", "lab_value double precision"]
[dimensions]
geography = ["region text", "site text"]
time = ["visit_year integer", "visit_date date"]
)toml",
       [](const Bytes& bytes) { return schema::ParseSchema(bytes.view, "fuzz").has_value(); });
}

}  // namespace
}  // namespace shellcube::fuzz
