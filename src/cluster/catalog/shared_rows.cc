#include "cluster/catalog/shared_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

#include <cmath>
#include <format>
#include <ranges>

#include "cluster/catalog/id_ranges.h"
#include "cluster/catalog/mentions.h"
#include "cluster/catalog/users.h"
#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

// With it, the most rows that fit are packed in under a second.
constexpr int kCompressionLevel = 9;

// Text ids are kept as hashes, so the numbers of a range are tried one by one, up to these many.
constexpr std::size_t kMostTriesOfRange = 1 << 16;
constexpr std::size_t kMostTriesOfColumn = 1 << 22;

// The column of a list that has those who left before its table was made: see load::Leaving.
constexpr std::uint32_t kInherited = 2;

// How a column's type prints an id.
enum class Spelling : std::uint8_t { kText, kPadded, kUuid, kDecimal, kReal, kDouble, kOther };

Spelling SpellingOf(std::string_view type) {
  type = type.substr(0, type.find(" COLLATE "));
  if (type.ends_with("[]")) return Spelling::kOther;
  type = type.substr(0, type.find('('));
  if (type == "text" || type == "character varying" || type == "name") return Spelling::kText;
  if (type == "character" || type == "bpchar") return Spelling::kPadded;
  if (type == "uuid") return Spelling::kUuid;
  if (type == "smallint" || type == "integer" || type == "bigint" || type == "numeric")
    return Spelling::kDecimal;
  if (type == "real") return Spelling::kReal;
  return type == "double precision" ? Spelling::kDouble : Spelling::kOther;
}

bool IsNumber(Spelling spelling) {
  return spelling == Spelling::kDecimal || spelling == Spelling::kReal ||
         spelling == Spelling::kDouble;
}

// The shortest text of a real is not its value, if that is read as a double.
std::optional<double> FloatIn(std::string_view text, Spelling spelling) {
  if (float real = 0; spelling == Spelling::kReal && absl::SimpleAtof(text, &real)) return real;
  if (double wide = 0; spelling == Spelling::kDouble && absl::SimpleAtod(text, &wide)) return wide;
  return std::nullopt;
}

std::optional<std::int64_t> IntegerIn(std::string_view text, Spelling spelling) {
  if (const std::optional<double> value = FloatIn(text, spelling)) {
    if (std::trunc(*value) != *value || std::abs(*value) >= 0x1p63) return std::nullopt;
    return static_cast<std::int64_t>(*value);
  }
  text = absl::StripAsciiWhitespace(text);
  // A numeric column writes 17 as 17.0.
  const std::size_t point = std::min(text.find('.'), text.size());
  std::int64_t number = 0;
  if (text.find_first_not_of('0', point + 1) != std::string_view::npos ||
      !absl::SimpleAtoi(text.substr(0, point), &number)) {
    return std::nullopt;
  }
  return number;
}

// PostgreSQL reads all these, and prints only the first.
std::vector<std::string> SpellingsOfUuid(std::string_view printed) {
  const std::string digits = absl::StrReplaceAll(printed, {{"-", ""}});
  std::vector<std::string> spellings{std::string(printed)};
  for (const int group : {4, 8, 32})
    spellings.push_back(absl::StrJoin(absl::StrSplit(digits, absl::ByLength(group)), "-"));
  for (const std::string& bare : std::vector(spellings)) spellings.push_back("{" + bare + "}");
  for (const std::string& lower : std::vector(spellings))
    spellings.push_back(absl::AsciiStrToUpper(lower));
  return spellings;
}

// PostgreSQL reads a hyphen after any four digits. There are too many mixtures of cases to try.
bool HasUuidWithAnyHyphens(const absl::flat_hash_set<std::int64_t>& keys,
                           std::string_view printed) {
  constexpr std::size_t kGroups = 8;
  const std::string lower = absl::StrReplaceAll(printed, {{"-", ""}});
  if (lower.size() != 4 * kGroups) return false;
  std::string braced;
  for (const std::string& digits : {lower, absl::AsciiStrToUpper(lower)}) {
    for (unsigned hyphens = 0; hyphens < 1U << (kGroups - 1); ++hyphens) {
      braced = "{";
      for (std::size_t group = 0; group < kGroups; ++group) {
        braced.append(digits, 4 * group, 4);
        if ((hyphens >> group & 1) != 0) braced += '-';
      }
      braced += '}';
      for (const std::string_view id :
           {std::string_view(braced), std::string_view(braced).substr(1, braced.size() - 2)}) {
        if (keys.contains(WithdrawalKey(id).value_or(0))) return true;
      }
    }
  }
  return false;
}

// No id has a NUL.
std::string AliasOfUuid(std::string_view printed) { return std::string(1, '\0').append(printed); }

bool HasText(const absl::flat_hash_set<std::int64_t>& keys, std::string_view text,
             Spelling spelling) {
  const auto has = [&](std::string_view id) {
    return keys.contains(WithdrawalKey(id).value_or(0));
  };
  if (spelling == Spelling::kPadded) return has(text.substr(0, text.find_last_not_of(' ') + 1));
  if (spelling == Spelling::kUuid)
    return has(AliasOfUuid(text)) || std::ranges::any_of(SpellingsOfUuid(text), has);
  const auto number = IsNumber(spelling) ? IntegerIn(text, spelling) : std::nullopt;
  return has(text) || (number && has(std::to_string(*number)));
}

std::vector<const pb::ColumnSchema*> EntitiesOf(const pb::State& state) {
  std::vector<const pb::ColumnSchema*> entities;
  for (const pb::Table& table : LiveTables(state)) entities.push_back(&table.schema().entity());
  for (const auto& dropped : state.dropped_tables()) entities.push_back(&dropped.entity());
  return entities;
}

}  // namespace

std::string Compressed(const pb::SharedRows& rows) {
  const std::string plain = rows.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const std::size_t size =
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kCompressionLevel);
  SC_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

Result<pb::SharedRows> RowsOf(const pb::Shared& shared) {
  const std::string& packed = shared.rows();
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string plain(size <= INT32_MAX ? size : 0, '\0');
  pb::SharedRows rows;
  const auto is_whole = [&](const auto& row) { return row.values_size() == shared.columns_size(); };
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) == size &&
      rows.ParseFromString(plain) && std::ranges::all_of(rows.rows(), is_whole)) {
    return rows;
  }
  return Fail(code::kCorrupt, std::format("the rows of {} are damaged", SharedSubject(shared)),
              "Share it again.");
}

std::optional<std::int64_t> KeyOfIrregularUuid(std::string_view id) {
  std::string printed =
      absl::AsciiStrToLower(absl::StrReplaceAll(id, {{"-", ""}, {"{", ""}, {"}", ""}}));
  if (printed.size() != 32 || !std::ranges::all_of(printed, absl::ascii_isxdigit))
    return std::nullopt;
  printed = PrintedUuid(printed);
  if (std::ranges::contains(SpellingsOfUuid(printed), id)) return std::nullopt;
  return WithdrawalKey(AliasOfUuid(printed));
}

Status CheckIdsAreLegible(const pb::Shared& shared, const pb::SharedRows& rows,
                          const pb::State& state) {
  const auto entities = EntitiesOf(state);
  for (int index = 0; index < shared.columns_size(); ++index) {
    const pb::Shared::Column& column = shared.columns(index);
    if (!std::ranges::contains(entities, column.name(), &pb::ColumnSchema::name)) continue;
    const Spelling spelling = SpellingOf(column.type());
    const double least_rounded = spelling == Spelling::kReal ? 0x1p24 : 0x1p53;
    const auto may_be_rounded = [&](const pb::SharedRows::Row& row) {
      return std::abs(FloatIn(row.values(index), spelling).value_or(0)) >= least_rounded;
    };
    if (spelling != Spelling::kOther && std::ranges::none_of(rows.rows(), may_be_rounded)) continue;
    return Fail(code::kUnsupported,
                std::format("a withdrawal could not tell whose rows these are, since {} is {}{}",
                            column.name(), column.type(),
                            spelling == Spelling::kOther ? "" : ", which rounds such long ids"),
                "Give each row one id, in the type that the fact table has.");
  }
  return {};
}

Withdrawn::Withdrawn(const pb::State& state, const pb::ColumnSchema& entity,
                     std::span<const std::int64_t> keys) {
  for (const pb::Table& table : LiveTables(state)) {
    if (table.schema().entity().name() == entity.name()) Add(table.schema().entity(), {});
  }
  Add(entity, keys);
}

void Withdrawn::Add(const pb::ColumnSchema& entity, std::span<const std::int64_t> keys,
                    bool is_live) {
  Keys& of_name = keys_[entity.name()];
  (entity.type() == pb::TYPE_TEXT ? of_name.has_live_texts : of_name.has_live_integers) |= is_live;
  auto& of_kind = entity.type() == pb::TYPE_TEXT ? of_name.of_texts : of_name.of_integers;
  if (!of_kind) of_kind.emplace();
  of_kind->insert(keys.begin(), keys.end());
}

Result<bool> Withdrawn::Update(net::Network& network, const pb::State& state) {
  std::string sources = "tables";
  for (const pb::Table& table : LiveTables(state)) {
    sources += table.schema().entity().SerializeAsString();
    for (const pb::File& file : SoleShard(table, pb::SHARD_KIND_WITHDRAWN).files())
      sources += std::format("{:x} {:x} ", file.hash_high(), file.hash_low());
  }
  for (const auto& dropped : state.dropped_tables())
    sources += std::format("{:x} ", Checksum(dropped.SerializeAsString()));
  if (sources == sources_) return false;

  Withdrawn next;
  Files files(network, state.nodes());
  std::vector<std::pair<const pb::ColumnSchema*, absl::flat_hash_set<std::int64_t>>> present;
  for (const pb::Table& table : LiveTables(state)) {
    const pb::ColumnSchema& entity = table.schema().entity();
    next.Add(entity, {});
    const auto list = SC_TRY(FetchDeltas(files, SoleShard(table, pb::SHARD_KIND_WITHDRAWN)));
    auto& listed = present.emplace_back(&entity, absl::flat_hash_set<std::int64_t>()).second;
    for (const auto& column : list.columns()) {
      std::vector<std::int64_t> keys(column.values().begin(), column.values().end());
      for (const auto& dropped : state.dropped_tables()) {
        if (column.id() != kInherited || dropped.unrelated().empty() ||
            dropped.entity().name() != entity.name()) {
          continue;
        }
        std::erase_if(keys, [&](std::int64_t key) {
          return std::ranges::binary_search(dropped.withdrawn(), key);
        });
      }
      next.Add(entity, keys);
      // Later releases say how they left: see load::Leaving.
      next.keys_[entity.name()].may_lack_aliases |= column.id() == 0;
      listed.insert(column.values().begin(), column.values().end());
    }
  }
  for (const auto& dropped : state.dropped_tables()) {
    // A present table can lack an id that left every table only if it was restored from a cluster
    // where that id is somebody else.
    const auto is_anothers = [&](std::int64_t key) {
      return dropped.uid() != 0 && !std::ranges::binary_search(dropped.confined(), key) &&
             std::ranges::any_of(present, [&](const auto& table) {
               const auto& [entity, listed] = table;
               return entity->name() == dropped.entity().name() &&
                      (entity->type() == pb::TYPE_TEXT) ==
                          (dropped.entity().type() == pb::TYPE_TEXT) &&
                      !listed.contains(key);
             });
    };
    std::vector<std::int64_t> keys(dropped.withdrawn().begin(), dropped.withdrawn().end());
    // What was shared then lost its people when they withdrew. A restore has since brought others.
    if (!dropped.unrelated().empty()) keys.clear();
    std::erase_if(keys, is_anothers);
    next.Add(dropped.entity(), keys, false);
    next.keys_[dropped.entity().name()].may_lack_aliases |= dropped.uid() == 0 && !keys.empty();
  }
  next.sources_ = std::move(sources);
  *this = std::move(next);
  return true;
}

bool Withdrawn::Keys::Has(std::string_view type, std::string_view id) const {
  const Spelling spelling = SpellingOf(type);
  const bool is_text = of_texts && !(of_integers && IsNumber(spelling));
  if (is_text || (has_live_texts && !has_live_integers)) {
    if (HasText(*of_texts, id, spelling)) return true;
    if (may_lack_aliases && spelling == Spelling::kUuid && HasUuidWithAnyHyphens(*of_texts, id))
      return true;
  }
  if (is_text && (has_live_texts || !has_live_integers)) return false;
  const std::optional<std::int64_t> number = IntegerIn(id, spelling);
  return number && of_integers && of_integers->contains(*number);
}

std::function<bool(std::string_view)> Withdrawn::Keys::TestFor(std::string_view type,
                                                               const pb::SharedRows& rows,
                                                               int column) const {
  if (SpellingOf(type) != Spelling::kOther) return std::bind_front(&Keys::Has, this, type);
  if (!HoldsRanges(type)) {
    return [this, type](std::string_view value) {
      return AnyMention(type, value, std::bind_front(&Keys::Has, this));
    };
  }
  std::vector<std::int64_t> integers;
  if (of_integers) integers.assign(of_integers->begin(), of_integers->end());
  std::ranges::sort(integers);
  std::size_t ranges = 1;
  for (const auto& row : rows.rows()) ranges += RangesIn(row.values(column)).size();
  const bool tries_texts = of_texts && !of_texts->empty();
  const std::size_t tries =
      tries_texts ? std::clamp<std::size_t>(kMostTriesOfColumn / ranges, 1, kMostTriesOfRange) : 0;
  return [this, integers = std::move(integers), tries](std::string_view value) {
    const auto has = [this](std::int64_t id) { return Has("bigint", std::to_string(id)); };
    return std::ranges::any_of(RangesIn(value), [&](const IdRange& range) {
      const auto next = std::ranges::lower_bound(integers, range.first);
      if ((next != integers.end() && *next <= range.last) || has(range.last)) return true;
      const std::int64_t first = range.first == INT64_MIN ? 0 : range.first;
      return first < range.last &&
             std::ranges::any_of(std::views::iota(first, range.last) |
                                     std::views::take(static_cast<std::int64_t>(tries)),
                                 has);
    });
  };
}

Result<bool> Withdrawn::DeleteFrom(pb::Shared& shared) const {
  const auto is_of_ids = [&](const auto& column) { return keys_.contains(column.name()); };
  if (std::ranges::none_of(shared.columns(), is_of_ids)) return false;
  pb::SharedRows rows = SC_TRY(RowsOf(shared));
  std::map<int, std::function<bool(std::string_view)>> tests;
  for (int index = 0; index < shared.columns_size(); ++index) {
    const pb::Shared::Column& column = shared.columns(index);
    if (is_of_ids(column))
      tests[index] = keys_.at(column.name()).TestFor(column.type(), rows, index);
  }
  const auto gone = std::ranges::remove_if(*rows.mutable_rows(), [&](const auto& row) {
    return std::ranges::any_of(
        tests, [&](const auto& test) { return test.second(row.values(test.first)); });
  });
  if (gone.empty()) return false;
  rows.mutable_rows()->erase(gone.begin(), gone.end());
  shared.set_rows(Compressed(rows));
  return true;
}

}  // namespace shellcube::cluster
