// The labels come from the gateway's own image of the dictionary. That may list what no fact has,
// so the best are then counted by the user's own SQL, until enough have proved to be members.
#include <absl/strings/ascii.h>

#include "postgres/compile/shown_members.h"
#include "postgres/session/data_dictionary.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"
#include "schema/labels.h"

extern "C" {
#include <common/unicode_case.h>
#include <executor/spi.h>
}

namespace shellcube::postgres {
namespace {

constexpr std::size_t kLabelsAtOnce = 1024;

enum class Match : std::uint8_t { kWhole, kStart, kWordStart, kInside };

struct Candidate {
  Match match;
  std::uint16_t level;  // Its place among the searched levels. Important ones are declared first.
  std::uint16_t length;
  std::uint32_t number;

  auto operator<=>(const Candidate&) const = default;
};

std::string_view Lowered(std::string_view text, std::string& room) {
  room.resize((2 * text.size()) + 1);  // A letter grows by at most half.
  return {room.data(), unicode_strlower(room.data(), room.size(), text.data(),
                                        static_cast<ssize_t>(text.size()), /*full=*/false)};
}

class Search {
 public:
  explicit Search(Oid relation) : table_(StatementSnapshot().Table(relation)), relation_(relation) {
    const pb::TableSchema& schema = table_.description().schema();
    for (const auto& column : *Own<std::vector<schema::ColumnRef>>(schema::Columns(schema))) {
      if (!MayRead(relation_, column.name())) continue;
      if (column.role == schema::Role::kEntity) {
        people_ =
            psprintf("pg_catalog.count(DISTINCT %s)", quote_identifier(column.name().c_str()));
      } else if (column.role == schema::Role::kLevel && column.type() == pb::TYPE_TEXT) {
        levels_.push_back(column);
      }
    }
  }

  [[nodiscard]] Vector<Candidate> Candidates(std::string_view text) const {
    const std::string_view wanted = Lowered(text, *Own<std::string>());
    const bool is_ascii = std::ranges::all_of(wanted, absl::ascii_isascii);
    std::string& block = *Own<std::string>();
    std::string& room = *Own<std::string>();
    auto& labels = *Own<std::vector<std::string_view>>();
    Vector<Candidate> found;
    for (const auto& [place, level] : std::views::enumerate(levels_)) {
      const schema::ColumnDictionary& members = table_.Members(level);
      for (std::size_t first = 0; first < members.size(); first += kLabelsAtOnce) {
        CHECK_FOR_INTERRUPTS();
        labels = members.Labels(first, std::min(kLabelsAtOnce, members.size() - first), block);
        absl::AsciiStrToLower(&block);
        for (std::size_t i = 0; i < labels.size(); ++i) {
          const std::string_view label = is_ascii ? labels[i] : Lowered(labels[i], room);
          const std::size_t at = label.find(wanted);
          if (at == std::string_view::npos || label == schema::kGoneLabel) continue;
          const Match match = label == wanted                       ? Match::kWhole
                              : at == 0                             ? Match::kStart
                              : !absl::ascii_isalnum(label[at - 1]) ? Match::kWordStart
                                                                    : Match::kInside;
          found.emplace_back(match, place, label.size(), first + i);
        }
      }
    }
    return found;
  }

  // Lists up to `most` of these, which are all of one level, and returns how many.
  [[nodiscard]] std::size_t List(const Listing& listing, std::span<const Candidate> candidates,
                                 std::size_t most) const {
    const schema::ColumnRef& level = levels_[candidates.front().level];
    const std::vector<std::int64_t>* shown = ShownMembers(StatementSnapshot(), table_, level);
    Vector<Datum> labels;
    for (const Candidate& candidate : candidates) {
      if (shown != nullptr && !std::ranges::binary_search(*shown, candidate.number)) continue;
      labels.push_back(TextDatum(*Own<std::string>(table_.Members(level).Label(candidate.number))));
    }
    if (labels.empty()) return 0;
    const char* name = quote_identifier(level.name().c_str());
    const char* sql = psprintf(
        "SELECT %1$s, pg_catalog.count(*), %2$s FROM public.%3$s "
        "WHERE %1$s OPERATOR(pg_catalog.=) ANY ($1) "
        "GROUP BY 1 ORDER BY pg_catalog.array_position($1, %1$s)",
        name, people_, quote_identifier(get_rel_name(relation_)));
    Oid type = TEXTARRAYOID;
    Datum list = PointerGetDatum(
        construct_array_builtin(labels.data(), static_cast<int>(labels.size()), TEXTOID));
    SPI_connect();
    SPI_execute_with_args(sql, 1, &type, &list, nullptr, /*read_only=*/true, 0);
    const std::size_t count = std::min<std::size_t>(SPI_processed, most);
    for (HeapTuple row : std::span(SPI_tuptable->vals, count)) {
      const auto field = [&](int number) {
        bool is_null = false;
        const Datum value = SPI_getbinval(row, SPI_tuptable->tupdesc, number, &is_null);
        return is_null ? SqlValue() : value;
      };
      listing.Add({TextDatum(level.name()), field(1), field(2), field(3)});
    }
    SPI_finish();
    return count;
  }

 private:
  const FactTable& table_;
  Oid relation_;
  const char* people_ = "NULL::bigint";
  Vector<schema::ColumnRef> levels_;
};

Oid RelationNamed(std::string_view name) {
  for (const FactTable* table : VisibleTables()) {
    if (table->name() == name) return RelationOf(*table);
  }
  Raise(ERRCODE_UNDEFINED_TABLE, psprintf("you can read no fact table \"%s\"", CString(name)),
        "The view shellcube.tables lists those that you can.");
}

}  // namespace

void FindMembers(const Listing& listing, std::string_view table, std::string_view text, int most) {
  const Search search(RelationNamed(table));
  Vector<Candidate> candidates = search.Candidates(text);
  std::span rest(candidates);
  std::size_t wanted = std::max(most, 0);
  for (std::size_t step = wanted; wanted > 0 && !rest.empty(); step *= 4) {
    const std::span best = rest.first(std::min(step, rest.size()));
    std::ranges::partial_sort(rest, rest.begin() + std::ssize(best));
    rest = rest.subspan(best.size());
    const auto have_one_level = [](const auto& a, const auto& b) { return a.level == b.level; };
    for (const auto& of_level : std::views::chunk_by(best, have_one_level)) {
      if (wanted > 0) wanted -= search.List(listing, of_level, wanted);
    }
  }
}

}  // namespace shellcube::postgres
