// The labels come from the gateway's own image of the dictionary. That may list what no fact has,
// so the best are then counted by the user's own SQL, until enough have proved to be members.
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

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
// Each is tested against the facts of all, so a request's cost grows with the square of this.
constexpr std::size_t kCountedAtOnce = 32;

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

// Parameters that are fetched reach no log. Nobody typed these, and a purge must reach them all.
ParamListInfo UnloggedParameters(std::span<const Datum> labels) {
  ParamListInfo parameters = makeParamList(static_cast<int>(labels.size()));
  for (std::size_t i = 0; i < labels.size(); ++i) {
    parameters->params[i] = {
        .value = labels[i], .isnull = false, .pflags = PARAM_FLAG_CONST, .ptype = TEXTOID};
  }
  parameters->paramFetch = [](ParamListInfo all, int number, bool, ParamExternData*) {
    return &all->params[number - 1];
  };
  return parameters;
}

class Search {
 public:
  explicit Search(Oid relation) : table_(StatementSnapshot().Table(relation)), relation_(relation) {
    const pb::TableSchema& schema = table_.description().schema();
    for (const auto& column : *Own<std::vector<schema::ColumnRef>>(schema::Columns(schema))) {
      if (!MayRead(table_, relation_, column.name())) continue;
      if (column.role == schema::Role::kEntity) {
        people_ = psprintf("DISTINCT %s", quote_identifier(column.name().c_str()));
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

  [[nodiscard]] bool IsHidden(const Candidate& candidate) const {
    const auto* shown = ShownMembers(StatementSnapshot(), table_, levels_[candidate.level]);
    return shown != nullptr && !std::ranges::binary_search(*shown, candidate.number);
  }

  // Lists those that have facts, by one request, and returns how many. Requires: none is hidden.
  [[nodiscard]] std::size_t List(const Listing& listing, std::span<const Candidate> candidates,
                                 bool with_counts) const {
    std::string& counts = *Own<std::string>();
    std::string& tests = *Own<std::string>();
    Vector<Datum> labels;
    for (const Candidate& candidate : candidates) {
      const schema::ColumnRef& level = levels_[candidate.level];
      labels.push_back(TextDatum(*Own<std::string>(table_.Members(level).Label(candidate.number))));
      const char* test = psprintf("%s OPERATOR(pg_catalog.=) $%zu",
                                  quote_identifier(level.name().c_str()), labels.size());
      const auto count = [&](const char* argument) -> const char* {
        return psprintf("pg_catalog.count(%s) FILTER (WHERE %s)", argument, test);
      };
      absl::StrAppend(&counts, counts.empty() ? "" : ", ", count("*"), ", ",
                      people_ != nullptr ? count(people_) : "NULL");
      absl::StrAppend(&tests, tests.empty() ? "" : " OR ", test);
    }
    const SPIExecuteOptions options{.params = UnloggedParameters(labels), .read_only = true};
    SPI_connect();
    SPI_execute_extended(psprintf("SELECT %s FROM public.%s WHERE %s", counts.c_str(),
                                  quote_identifier(get_rel_name(relation_)), tests.c_str()),
                         &options);
    const auto field = [&](std::size_t number) {
      bool is_null = false;
      const Datum value = SPI_getbinval(SPI_tuptable->vals[0], SPI_tuptable->tupdesc,
                                        static_cast<int>(number), &is_null);
      return is_null ? SqlValue() : value;
    };
    std::size_t listed = 0;
    for (std::size_t i = 0; i < candidates.size(); ++i) {
      // A masked count is NULL. Then IsHidden has already found that there are facts.
      const SqlValue facts = field((2 * i) + 1);
      if (facts == Int64GetDatum(0)) continue;
      listing.Add({TextDatum(levels_[candidates[i].level].name()), labels[i],
                   with_counts ? facts : SqlValue(),
                   with_counts ? field((2 * i) + 2) : SqlValue()});
      ++listed;
    }
    SPI_finish();
    return listed;
  }

 private:
  const FactTable& table_;
  Oid relation_;
  const char* people_ = nullptr;  // What to count for them, if the user may.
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
  std::ranges::make_heap(candidates, std::greater());
  for (std::size_t wanted = std::max(most, 0); wanted > 0;) {
    Vector<Candidate> best;
    for (; !candidates.empty() && best.size() < std::min(wanted, kCountedAtOnce);
         candidates.pop_back()) {
      std::ranges::pop_heap(candidates, std::greater());
      if (!search.IsHidden(candidates.back())) best.push_back(candidates.back());
    }
    if (best.empty()) return;
    // Counts are masked against each other only within one request.
    wanted -= search.List(listing, best,
                          StatementPolicies().min_participants() == 0 || ClaimOnlyAggregates());
  }
}

}  // namespace shellcube::postgres
